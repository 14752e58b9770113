# stop-5: a group of backups blocked the state thread

**Found by** model testers of feeds, storage and guards. A group of 250 backups for a large feed caused an election with each retry, and got no
outcome.

**Cause.** For each member the origin loaded the feed several times, from a row cache of 1 MiB that the feed exceeded, and compared every leg with
every reservation. The health of a feed compared every backup with every part of the primary.

**Fix.** A transaction loads each feed once, `BackupLegs` indexes the legs once, and health and diversity are computed by route. The row cache holds
up to 8,192 rows or 16 MiB, which costs a leader that much more heap.

**Test.** `test_limits.py` books such groups on real processes and allows no election. The simulation has no processor time, so it cannot show this.
