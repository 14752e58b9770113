# feed-34: one outage stored the same refused reroute many times

**Found by** a model tester of the core, on a feed with 510 backups.

**Cause.** The notice of each reservation cleared the whole feed's record of refused reroutes. Fixing only that left up to 9 refusals: passes over a large feed
overlap, and one tried a reservation again while its refusal was not yet durable, and so not yet in that record.

**Fix.** A notice clears only its own reservation's entry, and a feed stays locked for other passes until its refusal is recorded.

**Test.** `FeedRequestTest.outageOfAnotherReservationStoresNoRefusalAgain` covers the first cause. The second has no regression test, and was checked with the
tester's script.
