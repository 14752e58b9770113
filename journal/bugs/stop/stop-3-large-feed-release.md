# stop-3: the release of a large feed stopped the leader

**Found by** model testers of feeds, libraries and storage. The `DELETE` of a feed with 255 backups, or with 520 labelled extensions, made the leader
exit, and each retry the next one.

**Cause.** `FeedHandler.releaseFeed` put all rows and release records into one entry, without a size check.

**Fix.** The confirmation marks the feed as deleted, begins one `ReleasePage`, and stores the other request IDs in `Feed.pending_releases`.
`PendingReleases` continues with one page for each round of replication, and calls about the feed wait for it. Marking the feed last would have needed
no new field, but a failover would then leave half a feed booked until a retry. Each page rewrites the row of the feed.

**Test.** `LargeFeedTest.newLeaderFinishesTheReleaseOfALargeFeedWithoutACall` proposed an entry of 9.7 MB without the fix. `limits_without_election.py` releases
1,023 reservations on real processes.
