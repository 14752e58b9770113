# feed-5: legs on one link were never separated

**Found by** a model tester of feeds. The reroute back was refused with `price`, although it cost nothing.

**Cause.** Its limit counted only the credit of a plain release. A replacement also gets the setup fee back from each domain that stays on the path.

**Fix.** The origin quotes up to 8 routes, computes the limit of each from its quoted credit, and holds exactly the first that is within it. Assuming the full
credit would have let another route exceed the limit. Each pass costs at least one more quote for such a feed.

**Test.** `FeedRoutingTest.legsAreSeparatedWithinTheBookedTotal` fails without the fix. `legsStayTogetherIfTheirSeparationExceedsTheLimit` checks the limit to
one micro.
