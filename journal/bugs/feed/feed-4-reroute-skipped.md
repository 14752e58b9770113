# feed-4: a reroute that fitted was skipped in every pass

**Found by** a model tester of client histories. An impaired feed stayed so behind 100 others that did not fit.

**Cause.** `RerouteFailures` took two reroutes for alike although they replace different paths, on which their own load counts as free.

**Fix.** The old path is part of the comparison. A refusal can also depend on what the origin cannot see, so each reroute is tried in one of 32 passes in any
case. That costs up to a 32nd of the quotes that skipping saves.

**Test.** `FeedRoutingTest.rerouteThatFitsBesideItsOwnLoadIsNotSkipped` fails without the fix.
