# feed-3: the listing omitted a confirmed feed

**Found by** a model tester of client histories, after a failover while a carrier was paused.

**Cause.** The 201 preceded the origin's completion record, so the next leader had the request as committing.

**Fix.** The 201 now waits until that record is durable. A recovery also returns confirmed reservations as committing; the listing shows their feeds as
`uncertain`. At first it looked only at a feed's first reservation, so a feed with a recovered extension lacked the mark, which the
[check of the promises](../../runs/promise-check-of-0.5.0.md) saw once.

**Test.** `ListingTest.marksFeedsWithACommitUnderWayAsUncertain`.
