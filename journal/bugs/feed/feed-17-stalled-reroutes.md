# feed-17: reroutes behind a stalled hold delayed the others

**Found by** a model tester of the core. An unrelated reroute took 23 s behind 768 that waited for a dead origin's hold.

**Cause.** Each took a slot of the window until the next tick, so a pass advanced by 64 feeds in 2 s.

**Fix.** While a reroute has been undecided for a second, the pass skips those with the same routes, an overlapping time and at least its bandwidth. Freeing the
slots at once would have left the number of open reroutes unbounded.

**Test.** `FeedRoutingTest.reroutesBehindAStalledHoldDoNotDelayOthers` fails without the fix.
