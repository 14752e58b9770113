# cli-20: adding a backup changes more, also in another schedule's feed

**Found by** a model tester of the clients.

**How it showed.** With `backup` set to yes, an excerpt's sync and a plain `book` replaced labels and cleared the price limit.

**Cause.** The step that adds a missing backup merged the whole row.

**Fix.** A plain `book` adds the backup and nothing else. A sync reports the backup of another schedule's feed as `changed`.

**Test.** `SyncIT.addsOnlyTheBackupWithoutSyncAndNothingFromAnExcerpt`.
