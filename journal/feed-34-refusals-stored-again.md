# feed-34: one outage stored the same refused reroute many times

**Found by** a model tester of the core, on a feed with 510 backups.

**Cause.** The notice of each reservation cleared the whole feed's record of refused reroutes.

**Fix.** A notice clears only its own reservation's entry. Comparing the outage with the last reported one would fail for two outages whose notices alternate.

**Test.** `FeedRequestTest.outageOfAnotherReservationStoresNoRefusalAgain`.
