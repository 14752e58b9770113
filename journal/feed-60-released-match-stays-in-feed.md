# feed-60: the release of a match does not shorten a feed whose other reservation is left behind (open)

**Found by** a model tester of the core, with random calls.

**How it shows.** `replaces` moves a match to another day or two hours earlier, or shortens it, so its extension is left behind. After the match's `DELETE` the feed keeps the match's interval and reads `impaired`.
An empty revision buys the match again, and releases the extension. If `replaces` changes only the source or bandwidth, the `DELETE` shortens the feed.

**Cause.** `FeedEditor.shrinkInterval` only cuts the interval toward the remaining parts, and here none of them is within it.

**Attempt.** No fix was tried. The feed would have to take the interval of what was left behind, which also moves the backups' target and the shift of its extra time.
There was no time to test that.

**Workaround.** Release the whole feed with `DELETE /v1/feeds/{id}`.

**Test.** `known-bugs/core/released_match_stays_in_feed.py`.
