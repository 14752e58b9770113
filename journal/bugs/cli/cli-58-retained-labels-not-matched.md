# cli-58: `--label book.schedule:NAME` missed a feed whose labels were replaced

**Found by** a model tester of the clients.

**Cause.** The origin's filter matches `retained_labels`, but the commands then compared only `labels`. So did `statement`.

**Fix.** Both use `Feed.mergeLabels`.

**Test.** `SyncIT.selectsAFeedByARetainedLabel`.

**Seen failing.** With `LabelOptions` from before the fix, `release --label` exited with 2, and the test failed. The part in `statement` was not reverted.
