# replica-4: one slow clock set the time while a node was down

**Found by** a model tester of storage and replication. A domain of four with one node down booked an hour in the past.

**Cause.** An unknown clock counted as the earliest, so with a bare majority the time was that of the slowest node.

**Options.** The median of the known clocks cannot decide between the two that remain of three.

**Fix.** `MajorityClock` considers each clock that could be right if only a minority is wrong, and takes the earliest that is not behind the verified time. Taking the nearest one let a clock win that was 70 s slow.

**Cost.** None. After a failover the verified time lags by up to `horizonIntervalMs`, so between two clocks it can prefer one that is slow by less than that.

**Test.** `FailoverTest.majorityTimeIgnoresOneWrongClockWhileAMemberIsDown` of the simulation.
