# stop-13: the retry of a group exhausted every leader's heap

**Found by** a model tester of the core. A group had revised 14 small feeds, which then got 1,020 backups each.

**Cause.** The size of the feeds was checked only when the group was new, but each answer has their present state, and lists the present backups of each member.

**Fix.** `AnswerFeeds` loads the feeds of one answer until those other than the largest exceed 6 MiB. The answer names the rest in `omitted_feed_ids`, and
`book` reads them singly. A 4xx would have broken the promise that a retry returns the outcome.

**Cost.** A client must expect the new field. The retry still prefetches the rows of every feed, in pages.

**Test.** `FeedRequestTest.retryOfAGroupOmitsTheFeedsThatHaveOutgrownItsAnswer` and `acceptance/test_grown_feeds.py`.
