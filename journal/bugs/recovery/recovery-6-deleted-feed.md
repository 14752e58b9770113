# recovery-6: part of a deleted feed stayed booked

**Found by** a model tester of restores.

**Symptom.** After a restore, a feed's `DELETE` got 200, and one of its reservations stayed or became booked.

**Cause.** Calls about a feed ignored its deferred records. And a repeated first request took the plain path, which does not add it to an existing row.

**Fix.** Calls about a feed get 503 while one of its records is deferred. A row that was written without its first reservation has `lacks_first`, and includes that reservation once it is confirmed.
The twin, a reservation that an unheard neighbour returns after a forced resume and a `DELETE`, is released at its adoption.
A model tester of this fix found that a feed whose first reservation is lost for good was unlisted and got 404. Its row now names a substitute, to which its ID resolves (`feedKeepsItsIdWithoutItsFirstReservation`).

**Cost.** A new leader answers 503 for every feed until it has read the deferred records once.

**Test.** `DepositTest.feedWithAConflictIsUnavailable`, `repeatedFirstRequestJoinsItsRecoveredFeed` and `backupThatReturnsAfterTheReleaseOfItsFeedIsReleased`. The tester's script made its conflict from a lost
release within the origin, which a deposit now returns. The first test replaces it, with a lost capacity increase.
