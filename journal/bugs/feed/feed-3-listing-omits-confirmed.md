# feed-3: the listing omitted a confirmed feed

**Found by** a model tester of client histories, after a failover while a carrier was paused.

**Cause.** The 201 preceded the origin's completion record, so the next leader had the request as committing.

**Fix.** The 201 now waits until that record is durable. A recovery also returns confirmed reservations as committing; the listing shows their feeds as
`uncertain`.

**Test.** `ListingTest.marksFeedsWithACommitUnderWayAsUncertain`.
