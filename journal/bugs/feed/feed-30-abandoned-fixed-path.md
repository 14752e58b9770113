# feed-30: an extension kept a fixed path that it had left

**Found by** a model tester of the fixes of feed-2 and feed-7. A revision got 409 on a link that the extension did not use.

**Cause.** The inherited path stayed in the effective request after the search had left it for an outage.

**Fix.** Revisions, replacements, extensions and the feed's document take a path as fixed only from a reservation that is on it. Clearing it at the decision
would have missed stored reservations.

**Test.** `FeedRequestTest.extensionThatHasLeftAFixedPathIsRevisedOnItsOwn`.
