# console-5: a change costs more than its quote

**Found by** a model tester of the booking desk.

**How it showed.** 16 of 60 changes that were quoted at 6.00 cost 13.00. After a refund tier had passed, a quote of -12.00 cost -8.00.

**Cause.** The page showed charges less credits, but the API could limit only charges. On another route, the old carrier credits less.

**Fix.** The page sends the new `max_cost_micros` (see `money-15-limit-without-search.md`). An exact limit would refuse every reduction of a running
feed, whose credit falls each second. Its quote therefore shows and sends a maximum that includes one minute on air. **Extend** is disabled until its
price is shown.

**Cost.** The console needs upgraded origins. A reduction of a running feed that is booked over a minute after its quote may need another quote.

**Tests.** `CostLimitTest.costLimitCountsTheCreditThatAnotherRouteLoses`, `StaleViewScenarios.lowersTheBandwidthOfARunningFeedWithinItsQuote`.
