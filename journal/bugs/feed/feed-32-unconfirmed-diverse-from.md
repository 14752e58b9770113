# feed-32: a replacement ignored a pending or unknown `diverse_from`

**Found by** a model tester of the core. The replacement got 201 on the path that it was to avoid.

**Cause.** `diverse_from` was validated only while a new backup was assigned to its feed, and a replacement already has one.

**Fix.** The same validation applies to a replacement, also in a group or quote: 503 while the named request is pending, and 400 if it is unknown or refused. It
may still name a sibling. Waiting was not chosen, because a new backup does not wait either.

**Test.** `FeedRequestTest.replacementRequiresAConfirmedDiverseFrom` and `acceptance/test_feed_intent.py`.
