# stop-5: a group of backups blocked the state thread

**Found by** model testers of feeds, storage and guards. A group of 250 backups for a large feed caused an election with each retry, and got no
outcome.

**Cause.** For each member the origin loaded the feed several times, from a row cache of 1 MiB that the feed exceeded, and compared every leg with
every reservation. The health of a feed compared every backup with every part of the primary.

**Fix.** A transaction loads each feed once, `BackupLegs` indexes the legs once, and health and diversity are computed by route. The row cache holds
up to 8,192 rows or 16 MiB, which costs a leader that much more heap.

Each step of a group is also [prepared in pages](../../decisions/bounded-turns.md), which `BoundedTurnTest` covers, and a worker thread encodes a large answer.

**Test.** `limits_without_election.py` books such groups on real processes, and allows no election. The simulation has no
processor time, so it cannot show this.

**The elections that remained** are fixed by [keep-alives](../../decisions/busy-leader.md), which `BusyMemberTest` and `StateThreadWatchdogTest` cover. The request, decision and confirmation of 256 members with the largest labels are each one entry of an estimated 2 to 4 MB. On 32
cores with a load of 30 to 100, one of three runs of `limits_without_election.py` had two elections, although every call got its outcome. Those entries
are the likely cause, which was not confirmed. At a load of 220, two more runs had not recovered within the 20 s that `carrier resume` waited,
so the test now waits for 90 s. CI does not run it.

The test has since passed whole once, in 55 s at a load of 6. At a load of 57 it had three elections before the restore, and took 133 s. At a load of about 90, a
revision of 256 members without labels had elections in both of two runs. A profile of its first leader, with only 122 samples, showed no dominant method.
The state thread also answers the followers' fetches, so any turn that a busy host stretches beyond 500 ms can cause an election.

**A mitigation that was not merged.** With the leader at 5% of a processor, the first turn of such a group took 2.5 to 5 s. A patch let the leader announce that work in a
heartbeat, with the lag that already stretches the timeouts up to eightfold, and repeat that within the turn. A single announcement was not enough: the followers must also restart their
fetch timeout. With that, the script had no election in two of three runs, and one in its second group in the third. The turns still took up to 3.6 s. A leader that
falls silent after an announcement takes up to about 4 s to replace.
