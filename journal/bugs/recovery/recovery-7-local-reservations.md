# recovery-7: a restore lost reservations within one domain

**Found by** a model tester of restores.

**Symptom.** A confirmed group was partial after a restore, and the retry of a confirmed replacement got 409.

**Cause.** Such a reservation sends no `COMMIT`, so no neighbour had its receipt.

**Fix.** Its hold, outcome and credit are part of the [deposit](recovery-16-deposits.md). The recovery builds the record that a neighbour would have had, and adopts it like any other.
A member of a group is deposited with the decision, and adopted if a sibling's receipt shows that decision.

**A limit.** While no witness is current, the domain answers from its own majority. If it then loses all its disks, no copy exists, and the restored state is the same as if the call had never arrived.
Only refusing to answer would prevent that, against the promise that a domain serves with its own majority.

**Test.** `DepositTest.groupKeepsItsMemberWithinTheOrigin`, `replacementWithinTheOriginKeepsItsOutcome` and `acceptance/test_deposits.py`.
