# operator-16: `audit` rejected a past route after its link's ID was used again

**Found by** a model tester of the operators' tools. A released reservation was "on an invalid route" for good.

**Cause.** A past route was compared with the present link of that ID.

**Fix.** Only a present route is compared with the directory.

**Cost and limits.** None.

**Test.** `AuditAfterChangeTest`.
