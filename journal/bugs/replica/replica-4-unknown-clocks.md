# replica-4: one slow clock set the time while a node was down

**Found by** a model tester of storage and replication. A domain of four with one node down booked an hour in the past.

**Cause.** An unknown clock counted as the earliest, so with a bare majority the time was that of the slowest node.

**Options.** The median of the known clocks cannot decide between the two that remain of three.

**Fix.** `MajorityClock` considers each clock that could be right if only a minority is wrong, and takes the earliest that is not behind the verified time. Taking the nearest one let a clock win that was 70 s slow.

After a failover the verified time lags by up to a minute, so a clock that was 30 s slow still won on a restarted node. A node now sends its estimates of all clocks on each new connection, and the receiver takes those that it lacks.

**Cost.** One message for each connection, which earlier releases ignore. If every machine has booted since the third clock was last heard, nothing can tell a clock that is slow by less than the downtime from a fast one.

**Test.** `FailoverTest.majorityTimeIgnoresOneWrongClockWhileAMemberIsDown` and `restartedMemberLearnsTheClockOfOneThatIsDown` of the simulation.
