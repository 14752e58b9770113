# cli-26: an edit undoes a shortening or another label

**Found by** a model tester of the clients.

**How it showed.** Editing the start bought back an hour at the end. Editing one label deleted another that was added elsewhere.

**Cause.** The interval was merged as one value, and so were all labels.

**Fix.** Start, end and each label are merged separately, for which `book.row` has a hash of each.

**Test.** `SyncIT`: `mergesAnEditedIntervalWithExtraTime` and `keepsAReplacementAndALabelThatWereAddedElsewhere`.

A label column that was not UTF-8 counted as deleted, so a sync removed it from every feed. That is now an error
(`SyncIT.removesNoLabelBecauseTheFileIsNotUtf8`).
