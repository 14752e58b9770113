# A rolled-back domain rejected the COMMIT of a replacement forever

**Found by** seed 300357 of `RandomRollbackTest.keepsPromisesWithRevisionsAndStoppedNeighbours`.

**Symptom.** The last domain kept a hold and logged `COMMIT with a wrong MAC` without end, and the request stayed pending.

**Cause.** The rollback lost less than a second: the commit of a reservation, whose hold was in the snapshot, and the vote on its replacement. No position showed that, and a neighbour's commit is no evidence while the hold is there.
The neighbour's new leader repeated the replacement's `HOLD` before the old `COMMIT`. The domain knew of no allocation to replace, so it held at the terms of a plain request. The origin had decided on the first offer.
With a hold in memory, that `COMMIT` was no evidence either.

**Options.** An authentic vote that differs from the hold proves a rollback too. But the recovery would keep the second hold, which lacks the replacement's credit and shared load.

**Fix.** A domain ignores a `HOLD` that replaces an attempt which it only holds. The `COMMIT` then finds no hold, and proves the rollback. A new replacement waits until the old hold is resolved.

**Test.** `RollbackTest.keepsVoteOnReplacementOfLostCommit` compares the outcomes with those of a run without the rollback.
