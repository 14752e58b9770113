# cli-69: a sync bought a released primary again after the termination of its backup

**Found by** a model tester of the clients.

**Cause.** For a released feed, the sync asked only whether its last release was a termination. During extra time, it had the cause of [cli-67](cli-67-extension-buys-ended-primary.md).

**Options.** Buying only the backup again would need a feed without a primary. [cli-54](cli-54-repair-buys-released-part.md) buys neither leg.

**Fix.** Both cases ask `ReleaseHistory.hasCancelledEnd`. The row reads `released` until it is edited or `--overwrite` is passed.

**Test.** `SyncIT.buysNoReleasedPrimaryAfterTheTerminationOfItsBackup`, which failed first, and `SyncIT.keepsTheHistoryOfRowsAfterTheirEnd`.
