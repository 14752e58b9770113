# dead-7: a stuck backup blocked the primary's reroute

**Found by** a model tester of write-offs.

**Symptom.** The feed stayed off the air until a write-off.

**Cause.** A change locks its feed until its commit ends, which has no deadline.

**Options.** Unlocking at the decision would let every reroute race with a prompt change.

**Fix.** After 8 s, a commit keeps a reroute only from the reservations that it replaces or releases. The customer's own changes still wait, and so does the
reroute of a feed with a recovered commit behind a dead carrier.

**Cost and limits.** The reroute can share links with the stalled backup. The simulation's checks of the feed lock and of diversity exempt a reroute beside a
commit.

**Test.** `WriteOffTest.stalledBackupBlocksNoReroute`.

**Changed checks.** `FeedChecker` forbade any two open changes of a feed, which is the lock that this fix lifts. It now allows a reroute beside a commit that replaces another
reservation. `DomainModel` does not require that pair to be diverse, because the commit's path is decided and the reroute does not see it. Neither checks the 8 s.
