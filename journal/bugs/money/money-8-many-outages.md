# money-8: the end of the 16th outage erased the 15th

**Found by** a model tester of feeds.

**Symptom.** The feed read `ok`, and got no credit.

**Cause.** The two were merged under the later serial.

**Options.** An unlimited list would make rows and signals unbounded.

**Fix.** A reservation keeps 64 outages. Beyond that, the two closest ended ones become a hull without a serial, or the notice waits.

**Cost and limits.** The gap within a hull is credited too. An earlier release credits only 16.

**Test.** `CreditTest.endOfAnOutageErasesNoOther`.
