# feed-50: the release of a feed's first or last part also drops a terminated part beside it (open)

**Found by** the model that wrote the fix of [feed-49](feed-49-release-drops-terminated-part.md), as its limit.

**Cause.** `FeedEditor.shrinkInterval` moves the bound to the next booked reservation. That is right for a gap that the customer has released, and the feed's row keeps no released
reservation that would tell the two apart.

**Options.** Keeping every gap would let the next revision buy released time again. Recording terminated time needs a field that deposits and receipts restore. That was not tried.

**Test.** `FeedIntentTest.expectedFailureReleaseOfTheLastPartDropsATerminatedPartBeforeIt`.
