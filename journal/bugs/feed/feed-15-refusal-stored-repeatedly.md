# feed-15: a refused reroute was stored every 2 s

**Found by** the simulation, and reproduced by a model tester of the core. Two legs that shared links caused 8 `refused` events in 15 s.

**Cause.** `HealthReport` forgot the stored refusals whenever no reservation was impaired.

**Fix.** It keeps those of the reservations that still need a reroute.

**Test.** `FeedRoutingTest.refusedSeparationIsStoredOnce` fails without the fix. Each random run also ends with `checkRefusalsAreNotRepeated`.
