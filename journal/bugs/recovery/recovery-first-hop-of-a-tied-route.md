# A restored origin aborted a member whose sibling had taken another shortest route

**Found by** seed 601022 of `RandomRollbackTest.keepsPromisesWithRevisionsAndStoppedNeighbours`.

**Symptom.** After the recovery, one member of a group was charged and the other aborted.

**Cause.** A hold's receipt names the neighbours that may have a committed sibling. For a sibling without a route yet, it named the first hop of one shortest route, drawn at random. The sibling drew again, and took another
neighbour. That one was down after the restore, and the origin did not wait for it.

**Fix.** The receipt names the first hops of all shortest routes. A member that later takes a longer route remains [a limit](../../decisions/rollback-detection.md), which `RecoveryChecker` does not excuse.

**Test.** `GroupRestoreTest.keepsHoldWhileTheFirstHopOfAnyShortestRouteIsDown`.
