# cli-39: an edit of `backup` bought a released primary again

**Found by** a model tester of the clients.

**Cause.** Any revision that sets `backup` completes every leg.

**Fix.** The row gets the outcome `changed`, with that cause, and nothing is sent. Releasing the backup instead could end the last leg of a feed that is on air.

**Test.** `SyncIT.buysNoReleasedPrimaryForAnEditOfTheBackup`, which failed before.
