# recovery-7: a restore lost reservations within one domain

**Found by** a model tester of restores.

**Symptom.** A confirmed group was partial after a restore, and the retry of a confirmed replacement got 409.

**Cause.** Such a reservation sends no `COMMIT`, so no neighbour had its receipt.

**Fix.** Its hold, outcome and credit are part of the [deposit](recovery-16-deposits.md). The recovery builds the record that a neighbour would have had, and adopts it like any other.

**Test.** `DepositTest.groupKeepsItsMemberWithinTheOrigin`, `replacementWithinTheOriginKeepsItsOutcome` and `acceptance/test_deposits.py`.
