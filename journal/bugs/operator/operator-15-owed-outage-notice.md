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

**Fourth fix.** A notice may not have reached the removing leader, which sees the same as if no outage had been declared. So no check at the removal can tell. Two options were left:

- Refuse the removal until a day after the last reservation's end, when no notice can earn a credit. That is complete, but every removal would wait a day.
- Keep the session across the closed border for that day, and an hour for the release. This was taken. The earlier objection was that it would undo the removal of a carrier, but deleting the descriptor still ends the session at once.

The leader logs the former neighbour with the change that closes the border. The release is presumed as before, and the former neighbour adopts it. A neighbour of the previous release keeps no such session.

**Test.** `RemovalTest.endedReservationBlocksRemovalUntilItsOutageIsCredited` and `relayedOutageNoticeBlocksRemoval`, `AdjustmentTest.outageOfAFormerNeighbourIsCreditedAcrossTheClosedBorder`, and
`test_outage_that_is_declared_after_the_removal_is_credited` in `acceptance/`, which replaces the expected failure.
