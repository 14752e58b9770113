# cli-33: `--overwrite` does not book a released primary again

**Found by** a model tester of the clients.

**How it showed.** After `release ID --reservation`, the feed kept only its backup.

**Cause.** Only terminated legs were repaired.

**Fix.** With `--overwrite`, any gap is (cli-3).

**Test.** `SyncIT.booksAReleasedPrimaryAgainOnlyWithOverwrite`.
