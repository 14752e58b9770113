# cli-45: a feed from `reserve` was extended twice after a move to another origin

**Found by** a model tester of the clients. Its ID also became ambiguous.

**Cause.** A release cannot add `book.schedule`, and both lookups required that label on the old feed.

**Fix.** A feed without the label belongs to the row if a sync has released it.

**Test.** `SyncIT.extendsNoAdoptedFeedTwiceAfterAMoveToAnotherOrigin`.
