# operator-15: a link could be removed while the notice of its outage was owed

**Found by** a model tester of the operators' tools. The customer paid in full for the time of the outage.

**Cause.** `BorderCheck` ignored allocations that had ended.

**Options.** The unanswered notices are only in memory, and the release must cross the border too.

**Fix.** It counts an unreleased allocation that one of this domain's outages affects, unless its upstream neighbour is written off. A model reviewer showed that such a one blocked the removal for good.

**Cost and limits.** A domain does not know of a notice that it would only relay, so its removal can still cut that one off.

**Test.** `RemovalTest.endedReservationBlocksRemovalUntilItsOutageIsCredited`.
