# load-5: ended outages delayed a new leader's announcements

**Found by** a model tester of load. With 520 ended outages, a new leader took 34 s to announce the next one.

**Cause.** It announced every outage in the configuration again, in order of declaration, with one sweep over all allocations for each 16.

**Options.** Removing ended outages from the configuration would turn their `GET` into 404, and a recovering origin would no longer hear of them.

**Fix.** A new leader skips those that ended over a day ago, which no origin credits. The other ended ones wait behind those in force, as withdrawn ones did, and leave them one of the four sweeps.

Later, [the index of links](../../decisions/cable-cut.md) made each sweep cheap, and ended outages came to expire.

**Test.** `OutageChangeTest.newLeaderAnnouncesAnOutageInForceBeforeTheEndedOnes`.
