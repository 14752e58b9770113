# feed-6: a group that fitted was refused

**Found by** a model tester of client histories. A flexible member took the only route that another could use.

**Cause.** The refused member was moved ahead only if its last refusal was for capacity, and only three times for the whole group.

**Fix.** Any lasting refusal counts once a movable sibling was in the way, and an order that routes more members than any before does not count toward the
three. The search stays a heuristic: an exact one would have to solve bin packing.

**Test.** `FeedRoutingTest.groupThatFitsInAnotherOrderIsConfirmed` fails without the fix, for each of the three reasons.
