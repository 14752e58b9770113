# cli-57: a 15th column made a sync remove a label from every feed

**Found by** a model tester of the clients.

**Cause.** The check of cli-47 covered only columns that are ignored for an invalid value.

**Fix.** It covers every ignored column.

**Test.** `SyncIT.removesNoLabelBecauseFurtherColumnsPrecedeIt`.

**A regression of this fix.** A model tester found that a label added elsewhere blocked the sync if an ignored or misread heading had its name. Only the labels of the applied row count now (`SyncIT.takesNoLabelFromElsewhereForAnIgnoredColumn`).

**Seen failing.** With the check disabled for a 15th column, `removesNoLabelBecauseFurtherColumnsPrecedeIt` failed at the exit code of the sync.
