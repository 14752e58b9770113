# feed-60: the release of a match does not shorten a feed whose other reservation is left behind

**Found by** a model tester of the core, with random calls.

**How it shows.** `replaces` moves a match to another day or two hours earlier, or shortens it, so its extension is left behind. After the match's `DELETE` the feed keeps the match's interval and reads `impaired`.
An empty revision buys the match again, and releases the extension. If `replaces` changes only the source or bandwidth, the `DELETE` shortens the feed.

**Cause.** `FeedEditor.shrinkInterval` only cuts the interval toward the remaining parts, and here none of them is within it.

**Options.** Marking the feed as released would hide a reservation that stays booked and charged.

**Fix.** If the released primary has carried the whole interval, and no reservation of any leg overlaps that, the feed takes the time of the next primaries that were left behind.
That is also the result without the `replaces`. A backup that carries the match keeps the interval, as it does for any released primary.

**Test.** `FeedIntentTest.releaseOfTheMatchLeavesTheTimeThatWasLeftBehind` failed before the fix. `releaseOfTheMatchKeepsTheTimeOfItsBackup` guards the exception.
