# recovery-53: a restore charged a group without its member within the origin

**Found by** `RandomRollbackTest`, in 2 of 150 seeds, once decisions were deposited and a deposit therefore waited more often behind an earlier one.

**Cause.** The `COMMIT` of a member across a border left together with the deposit of the group's decision. If only the `COMMIT` arrived, its receipt named the local sibling, but nothing had that sibling's offer.

**Wrong guess.** Pipelined deposits seemed to close the window. A lost batch opened it again in 1 of 200 seeds.

**Fix.** If a group has a member within the origin, the `COMMIT` of the others waits for the deposit. Other groups and plain setups do not wait.

**Test.** `DepositContentTest.groupCommitsNoMemberBeforeItsLocalMemberIsDeposited`.
