# cli-46: a repeated `reserve --replaces ID:backup` got 422

**Found by** a model tester of the clients, with a backup that a sync had removed and added again.

**Cause.** `ID:backup` stood for the present backup, which after the first run was the replacement itself.

**Fix.** It stands for the last backup that a sync has requested, and the commands follow its replacements as for any ID.

**Test.** `SyncIT.repeatsTheReplacementOfABackupThatASyncHasAddedAgain`.
