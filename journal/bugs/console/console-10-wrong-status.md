# console-10: the list shows lost, written-off and terminated feeds wrongly

**Found by** a model tester of the console's views.

**How it showed.** A feed that a restore had lost stayed `scheduled`, a 410 read `pending`, and a terminated feed read `released` once its remainder
was released.

**Cause.** `OriginMonitor` never removed an entry, ignored `written_off`, and kept only the last release event.

**Fix.** A complete listing removes what it has not returned. A 410 reads `written off`. A termination counts until an event shows that the feed works
again.

**Cost.** None.

**Tests.** `StaleViewScenarios.showsASuspensionALostFeedAndARevokedToken`, `showsATerminationAfterTheRemainderIsReleased`, `FeedSummaryTest`.
