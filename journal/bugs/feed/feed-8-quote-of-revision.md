# feed-8: the quote of a revision that fitted said that it did not

**Found by** a model tester of feeds. A shift of bandwidth between two legs on a full access link was quoted as unavailable, and then confirmed.

**Cause.** Each member was quoted alone, so only its own replaced load counted as free.

**Fix.** `QuotedLoads` names what the siblings replace, and adds the load of those already quoted. The first part alone would have called revisions available
that do not fit.

**Test.** `FeedRoutingTest.quoteOfARevisionAgreesWithItsPurchaseOnAFullAccessLink` fails without the fix.
