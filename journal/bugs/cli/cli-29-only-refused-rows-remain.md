# cli-29: a deleted row stays booked beside refused rows

**Found by** a model tester of the clients.

**How it showed.** If all remaining rows had been refused, a sync never released the deleted one.

**Cause.** The schedule was found only through confirmed feeds.

**Fix.** If no row has a feed, a sync takes the schedule from the labels of the rows' refused requests, at the cost of one listing.

**Test.** `SyncIT.releasesADeletedRowBesideARefusedOneAndReportsEachLeg`.
