# cli-28: a move to another origin drops the backup

**Found by** a model tester of the clients.

**How it showed.** The new backup was refused, and the old, protected feed was released all the same.

**Cause.** A move was booked like a new row, whose backup is a separate request.

**Fix.** It is a group, and the old feed is released only once that is confirmed.

**Test.** `SyncIT.movesAFeedToAnotherOriginOnlyWithItsBackup`.
