# money-1: a failover was charged twice

**Found by** a model tester of feeds.

**Symptom.** A revision of a running feed cost the seconds of the failover in both reservations.

**Cause.** The new leader took a new arrival time, at which the old reservation ends, and kept the planned start.

**Options.** Releasing at the planned start would let a neighbour date a refund back without limit.

**Fix.** `Negotiation` moves the start of a running replacement to its arrival.

**Cost and limits.** None.

**Test.** `CreditTest.revisionThatANewLeaderContinuesStartsAtTheTakeover`.
