# feed-28: a `DELETE` got 200 and left time booked

**Found by** a model tester of the fix of feed-26. After the release of extra time, that of the revision's reservation which had carried it did nothing.

**Cause.** The remainder started a chain of its own, so that a repeated release would not apply to it.

**Fix.** The remainder stays in the chain, and only drops the released entry from its list of extra time ([feed-26](feed-26-extra-time-after-delay.md)). The
revision's ID stands for both halves of a reservation that was split.

**Test.** `NamedPartTest`: `releaseOfARevisionsReservationFollowsThatOfItsExtraTime` and `idOfAStretchedReservationStandsForAllThatRemainsOfIt`.
