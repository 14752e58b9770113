# dead-7: a stuck backup blocked the primary's reroute

**Found by** a model tester of write-offs.

**Symptom.** The feed stayed off the air until a write-off.

**Cause.** A change locks its feed until its commit ends, which has no deadline.

**Options.** Unlocking at the decision would let every reroute race with a prompt change.

**Fix.** After 8 s, a commit keeps a reroute only from the reservations that it replaces or releases. That includes a recovered commit. The reroute avoids the stalled commit's route.

**Cost and limits.** The customer's own changes still wait.

**Test.** `WriteOffTest.stalledBackupBlocksNoReroute` and `StalledChangeTest`.

**Changed checks.** `FeedChecker` forbade any two open changes of a feed, which is the lock that this fix lifts. It now allows a reroute beside a commit that replaces another
reservation. `DomainModel` requires that pair to be diverse, unless the reroute may share links. `FeedChecker` also checks the 8 s, less the clock errors of the run.
