# cli-68: a sync dropped the edit of a label if the row had ended

**Found by** a model tester of the clients.

**How it showed.** The row read `confirmed`, and `statement --group-by` billed the old value.

**Cause.** For an ended feed, `RowComparison` compared only the sites, the bandwidth and the interval.

**Options.** Reporting `changed` would leave the customer no way to correct the statement from the file.

**Fix.** An edit of the labels becomes a revision of only the labels. The limits and the backup of an ended feed stay, since nothing is bought any more.

**Test.** `SyncIT.keepsTheHistoryOfRowsAfterTheirEnd`.

**A regression,** which a model tester of this fix found: with `--overwrite`, the revision also reset the own values of the ended backup, and so got 400 together with its group.
The backup of an ended feed now keeps them. `SyncIT.overwritesOnlyTheLabelsOfAnEndedRow` failed before that.
