# feed-19: an outage of an access link kept the customer from shortening the feed

**Found by** a model tester of the core. The revision got 409 with `capacity`.

**Cause and fix.** Those of [feed-29](feed-29-outage-blocks-release.md).

**Test.** `OutageReplacementTest.shortenedFeedKeepsTheOutageOfItsAccessLink`.
