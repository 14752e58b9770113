# stop-15: the end of a large impaired feed caused elections

**Found by** a model tester of the core. When a feed of 1,021 reservations ended after an outage, its origin served nobody for 10 to 20 s, and lost one
leader after another.

**Cause.** `Rerouter.finishFeed` began the release of every ended reservation, for its credit, in one turn of the state thread. Each release loaded the
feed and appended its row of 270 KB. The fix of stop-3 had paged only the releases that a customer asks for.

**Fix.** The origin stores the ended reservations as a pending release of the feed, which `PendingReleases` begins in pages. The new optional field
`PendingRelease.released_at_s` keeps the release time that the clock guard has allowed. The other callers of `startRelease` handle one reservation, one
page, or signals that `SignalBatches` paces.

**Cost.** One more write of the feed's row, and one more round of replication, before the credit.

**Test.** `LargeFeedTest.impairedFeedIsReleasedInPagesAtItsEnd`, which also changes the leader after the first page. It fails without the fix.
