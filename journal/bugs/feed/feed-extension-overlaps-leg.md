# An extension bought time that its leg already had

**Found by** the random simulation (`abstractBackendKeepsFeedInvariants`).

**Cause.** For a backup outside the feed's interval, `resolveExtension` followed the part with the latest start, which need not have the latest end.

**Fix.** It follows the latest end. `FeedChecker` had the same mistake in its expected start, beside the overlap check that failed.

**Test.** `FeedRoutingTest.extensionOfABackupWithItsOwnTimeFollowsItsLatestEnd`.
