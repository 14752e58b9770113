# recovery-12: an event's `seq` was used again

**Found by** a model tester of the core. After a rollback of the last second, a termination got the `seq` of a lost event, and the reader skipped it.

**Cause.** The floor of `seq` rises only in a recovery, and no neighbour had evidence of that loss.

**Options.** Raising the floor at every full restart is simple. The manual promises only an order "from 1" and a jump after a recovery, but a customer's first event would then not be 1,
and the simulation and the acceptance tests require consecutive numbers without a recovery.

**Fix.** `PositionBarrier` delays an answer with new events until a connected neighbour has stored a position that covers them. A rollback that loses an event which somebody has read is thus detected.

**Cost.** Such an answer takes a round trip to a neighbour and its replication round. Positions have two optional fields.

**Left.** With no upgraded neighbour connected, the domain answers at once. No other domain then knows whether the events were read, so only a jump at every restart could cover that.

**Tests.** `RecoveryProgressTest.readerMissesNoEventAfterRollbackOfLastSecond` and `newEventsWaitOnlyForConnectedNeighbour`.
