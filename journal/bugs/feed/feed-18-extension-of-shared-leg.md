# feed-18: only one of two legs on one path could be extended

**Found by** a model tester of the core. The second `extends` got `no_route`.

**Cause.** Its path was fixed, and had to be diverse from the first extension on that same path.

**Fix.** In a feed that has given up diversity for an outage, the extension keeps its path and is marked, so that the legs are separated later.

**Test.** `FeedRoutingTest.bothLegsOnOnePathAreExtendedAndSeparatedLater` fails without the fix.
