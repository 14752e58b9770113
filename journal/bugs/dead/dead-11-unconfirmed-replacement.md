# dead-11: a written-off replacement raised a refund

**Found by** a model tester of write-offs.

**Symptom.** The old feed was refunded in full under a tier of 0%.

**Cause.** A domain took any committed replacement for the cause of a `RELEASE`.

**Options.** Only the origin knows whether a replacement was confirmed.

**Fix.** `RELEASE` names the confirmed replacement, or says that there is none.

**Cost and limits.** None.

**Test.** `CreditTest.writtenOffReplacementAddsNothingToARefund`.
