# stop-6: a confirmed group answered 503 until the leader changed

**Found by** a model tester of feeds, who paused two carriers under a group of replacements and resumed them in turn.

**Cause.** `Transaction.awaitReleases` kept the `Release` objects of the group and waited for one at a time. The outbox evicted the second, and
another object finished that release. The stale object then had no pending credit, so it counted as progressing, but nothing could notify it.

**Fix.** An evicted `Release` is finished, and never progressing again. Adding a listener to every release of the group would also have
worked, but would have kept them all in the outbox. The other callers in `core/origin` add their listener in the step that looks the release
up, and a release with a listener is not evicted. The fix has no cost.

**Test.** `EvictedReleaseTest.groupIsAnsweredIfAnEvictedReleaseEndsBeforeAnEarlierOne` gets `UNAVAILABLE` without the fix.
