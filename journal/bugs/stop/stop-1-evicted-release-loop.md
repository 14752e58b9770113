# stop-1: a group that left a dead carrier hung the leader

**Found by** a model tester of guards. A group replaced 12 reservations whose transit carrier was down. Its retry kept the state thread
busy for good, and the next retry did the same to the next leader.

**Cause.** The outbox keeps 8 releases for a silent path, and evicts the others. `GroupHandler.answerAfter` started an evicted release again,
and took the new object for progressing, because `Outbox.add` marks it as stalled only in a follow-up task. That task notified the call, which
started the next evicted release, and so on within one `Scheduler.runTasks`.

**Options.** Remembering for each call which releases it has waited for would have repaired this caller only. Never evicting would bring back
the load that eviction removes.

**Fix.** A release on a silent path is not progressing from the moment it is added, so no caller waits for it. `Operation.awaitAll` also
continues at the index that it waited for; the former loop was quadratic in the number of releases. The fix has no cost.

**Test.** `EvictedReleaseTest.groupIsAnsweredAgainWhileTheOldCarrierIsDown` times out without the fix.
