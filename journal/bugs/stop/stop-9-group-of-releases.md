# stop-9: a group of 3,584 releases caused elections

**Found by** a model tester of the core. A group that released 256 feeds of 14 reservations deposed each leader before its entry was durable.

**Cause.** One turn of the state thread began all releases, and `Feeds.appendRevision` read all of them again for each feed.

**Fix.** The releases begin in pages (stop-3), and are grouped by feed once. `GroupSize.checkFeeds` stops loading feeds at the size that the earlier
check rejected only after it had loaded all of them.

**Test.** `LargeFeedTest.groupReleasesManyFeedsInPages` fails without the fix, because one entry releases everything.
