# cli-77: `release FEED:NAME` releases an unreplaced extension that its row includes (open)

**Found by** a model tester of the clients, with [cli-76](cli-76-release-cuts-row-after-delay.md). The command releases exactly the named reservation, but the manual says that it fails.

**Cause.** The command tells extra time by the row in the labels of a replaced reservation. A booked one has the present row.

**Options.** Rejecting every later part of a feed that equals its row would also reject the release of a repaired part by its ID. Nothing was tried.

**Test.** `known-bugs/clients/release_cuts_included_extra_time.py` is expected to fail.
