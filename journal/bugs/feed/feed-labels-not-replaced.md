# `labels` did not replace all labels

**Found by** a model that checked the fixes against the promises. The fix of cli-5 kept the `book.` labels, against F18.

**Cause.** A sync needs them to know the schedule and row of a feed, and had no other place for them.

**Fix.** `labels` has exactly what the customer has sent. The origin returns the replaced `book.` labels in the new field `retained_labels`, which the commands
read and the filter `label` matches. Letting only `reserve` copy them would not cover other clients. The command of `adc90eb` ignores the field.

**Test.** `SyncIT.keepsAReplacementAndALabelThatWereAddedElsewhere` and `FeedRequestTest.backupInheritsNoReservedLabelThatWasReplaced`.
