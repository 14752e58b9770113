# operator-15: a link could be removed while the notice of its outage was owed

**Found by** a model tester of the operators' tools. The customer paid in full for the time of the outage.

**Cause.** `BorderCheck` ignored allocations that had ended.

**Options.** The unanswered notices are only in memory, and the release must cross the border too.

**Fix.** It counts an unreleased allocation that one of this domain's outages affects, unless its upstream neighbour is written off. A model reviewer showed that such a one blocked the removal for good.

**Second fix.** A leader keeps the latest 1,024 notices that it has relayed for further carriers until their answers pass, and `BorderCheck` counts those too. Their owners repeat them, so a new leader has them within 4 s.
Storing each would add a log record in every transit domain to each impaired reservation, and need an index. A notice stops counting once the origin would date its outage after the reservation's end, which is a day later.

**Third fix.** A model tester of operations showed the same for the remover's own outage, which leaves the configuration once it is withdrawn and every origin knows that. The check now also reads the withdrawn ones from the
history of changes (`RemovalTest.withdrawnOutageBlocksRemovalOnlyIfItIsOwed`). They count for a day after the reservation's end, because an origin that has lost the reservation would otherwise block the removal for good.
If the origin is down for longer, the customer is credited, but the carriers beyond the border only once it has a link again.

**What stays open.** A notice that has not reached the removing leader. That leader sees the same as if no outage had been declared, and an outage may be declared a day late, or its owner be down for any time.
So no check at the removal can tell, and no signal crosses the border afterwards. Only keeping sessions with former neighbours could deliver it, which would undo the removal of a carrier.

**Test.** `RemovalTest.endedReservationBlocksRemovalUntilItsOutageIsCredited` and `relayedOutageNoticeBlocksRemoval`. The tester's script passes. `known-bugs/upgrade/removal_loses_credit_of_other_outage.py` now declares the outage after the removal.
