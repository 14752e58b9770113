# feed-45: beside a dead carrier, a refused reroute was stored every 2 s

**Found by** the first run of `acceptance.test_mixed_faults`, and independently by a model tester of the core. One impaired reservation had 27 refused reroutes in 53 s, each with holds and a `refused` event.

**Cause.** The origin stores a second refusal once a quote gives a lasting reason. `CLEAR` has the scopes of the prices, so the quote proved that the route through the dead
carrier was too expensive as well, and ended with `price`. The transaction that was to store that refusal held the first route instead. `HELD` has no scopes, so it went on to the
dead route and ended with `unreachable`. The next pass began again.

**Options.** Counting the second refusal as the lasting one, whatever its reason, also ends the loop, but the customer would never learn that the limit is the obstacle.

**Fix.** A reroute that follows a stored refusal quotes each route before it holds it, and so searches as its quote did. That costs such a reroute one more round trip.

**Test.** `FeedRoutingTest.priceRefusalBesideADeadCarrierIsStoredOnce` stored 11 refusals in 20 s without the fix.
