# feed-48: the release of a primary's only part during a commit can leave its time in the feed (open)

**Found by** the model that wrote the fix of [feed-47](feed-47-release-during-extension.md), as its limit. A model tester of the core found the second case.

**Cause.** That fix follows only the chain of the feed's first reservation. If that was released earlier, and the only other part is released during the commit of an extension, the
interval keeps that part. Also, the releases of a revision never mark the feed as `released`, so a group's `backup: false` that races with the release of the only primary leaves an
empty feed that is not. In both cases the next revision buys the released time again.

**Options.** The feed's row would have to record the time of the customer's last release, and deposits and receipts would have to restore it. That was not tried.

**Test.** `FeedIntentTest.expectedFailureIntervalKeepsALaterPartThatIsReleasedDuringAnExtension`, for the first case.
