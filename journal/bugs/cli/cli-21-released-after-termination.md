# cli-21: a feed that was released after a termination is booked again

**Found by** a model tester of the clients.

**How it showed.** A carrier terminated the primary, the customer released the backup with the feed, and a sync bought both.

**Cause.** The sync asked whether the primary was terminated, not what had ended the feed.

**Fix.** `ReleaseHistory` takes the last release. Times have whole seconds, so the origin's events break a tie. While the order is unknown, nothing is
bought.

**Test.** `SyncIT.booksNoFeedAgainThatWasReleasedAfterASyncOrATermination`.
