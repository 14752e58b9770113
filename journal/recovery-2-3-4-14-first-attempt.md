# recovery-2, 3, 4, 14, 17 and upgrade-4: a first attempt

**Found by** model testers of restores and upgrades. The README's known issues have the triggers. **All six are open.**

**Causes.** `RollbackDetector` takes one neighbour's evidence for all borders, even that of a neighbour which is recovering or has a conflict. A restore
discards the earlier `configuration_lost`. `PositionExchange` compares record counts even for an epoch that this history lacks. Removals check no recovery phase.

**Attempt.** Commit `a9e44e2`, which the next commit removes, waits for every neighbour that is not written off, settles holds sooner, returns deferred records in scans, keeps
`configuration_lost`, and treats an unknown epoch as a loss. Its `RestartEvidenceTest` passed. An earlier state of it passed 100 seeds of `RandomRollbackTest` and 60 of the random simulation.
The commit itself has a merge in `ScanResponder` that was not compiled.

**Why it was removed.** It changes when every restarted domain serves, and no script, acceptance test or integration test had run on it. It has no documentation.

**To check before it returns:**

- A waiting, rolled-back origin can commit a hold from its snapshot that its lost state had abandoned.
- A neighbour on `92ab653` never vouches. The exception for a rolling upgrade from `afa51d9` is untested.
- It replaces `RollbackTest.servesWhileNeighbourIsDown`, and lets `RandomRun` resume a dead carrier's neighbours, which gives those runs 10 s more.

**recovery-12.** Raising the floor of `seq` at every full restart failed the check that events have no gaps in 47 of 100 seeds. The acceptance tests have the same check.

**recovery-1 and recovery-5.** The reproduction of the first, and the one of a lost start in the second, each passed in one run after other fixes. Neither cause was addressed.
