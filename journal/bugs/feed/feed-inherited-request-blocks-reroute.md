# An inherited, undecided backup blocked the primary's reroute

**Found by** a model tester of the core. The origin's leader failed while a carrier on the backup's path hung, and that carrier stayed down. The feed then stayed
off the air, without a `refused` event.

**Cause.** The fix of dead-7 lifted the feed's lock only for a commit, but an inherited attempt has no deadline either.

**Fix.** After 8 s it counts as stalled too, and the reroute avoids the route of its hold. If that attempt is refused, its request waits for an open reroute
before it searches another route. `FeedChecker` and `DomainModel` allow the same pair.

**Cost and limits.** The customer's own changes and releases still wait. An inherited reroute still locks its feed.

**Test.** `StalledChangeTest.rerouteAvoidsTheRouteOfAnInheritedBackupWithoutAVote`.
