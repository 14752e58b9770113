# cli-13: a sync undoes changes of feeds without `book.row`

**Found by** the project itself, which had recorded it as a limit.

**How it showed.** A feed in a group of 129, or one of `afa51d9`, was raised to 8 Gbps elsewhere. A sync of the unchanged file lowered it again.

**Cause.** Large groups had no applied row, because of a limit of 64 KiB that does not apply to groups. Without the label, the feed itself was the
base of the merge.

**Fix.** Every feed gets the label, which has about 120 bytes and 8 for each label. `LegacyRows` recovers the base of an older feed from the last
reservation that `book` has requested, which never changes.

**Cost and limit.** The labels count towards a group's 256 KiB. Labels and limits are overwritten in place, so in an older feed the row's win at the
first sync wherever it has a value.

**Test.** `SyncIT`: `keepsAChangeInAGroupOfMoreThan128Reservations` and `keepsAChangeOfAFeedOfAnEarlierRelease`.

A model reviewer showed that a group which had just fitted then got 413. Such a group is sent again without the label and the preconditions
(`SyncIT.booksAGroupWhoseLabelsLeaveNoRoomForTheAppliedRows`).
