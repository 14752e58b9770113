# feed-27: the release of shortened extra time cut a delayed match

**Found by** a model tester of the fix of feed-26. After a delay, `replaces` and then `DELETE` of the extra time released an hour of the match.

**Cause.** The replacement also carried time of the match, and its ID stood for all of it.

**Fix.** It lists its own extra time; see [feed-26](feed-26-extra-time-after-delay.md) for the options and the cost.

**Test.** `NamedPartTest.releaseOfShortenedExtraTimeKeepsADelayedMatch` and `acceptance/test_feed_intent.py`.
