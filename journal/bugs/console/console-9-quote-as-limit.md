# console-9: the quote stays as the price limit

**Found by** a model tester of the booking desk.

**How it showed.** After an unanswered purchase, the feed kept the quoted price as its limit and the quoted path.

**Cause.** The page limited a purchase with stored fields, and undid them in a second group that only an answered call sent.

**Fix.** The purchase uses `max_cost_micros`, which is not stored, and fixes no path. The second group is gone. Sending it from the poll was rejected,
since it would still depend on an open page.

**Cost.** None.

**Tests.** `InterruptedPurchaseScenarios.storesNoQuoteWithTheFeedInItsOnlyCall`, `CostLimitTest.primaryAndBackupShareTheirLimits`.

**Replaced assertion.** A test of a new destination required the quoted route, which the stored `path` had enforced. The manual promises the quoted price on any route,
so `paysAtMostTheQuoteForANewDestinationAndKeepsTheFeedsLimit` compares the feed's net cost with the quote instead.
