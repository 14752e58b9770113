# cli-41: a statement billed under a label that the feed no longer had

**Found by** a model tester of the clients.

**Cause.** The feed's labels were added to those of each reservation, and a released reservation keeps its old ones.

**Fix.** A released reservation whose labels came from a row has only the feed's labels. A first fix applied that to all, and so dropped a backup's own label, as a model reviewer found.

Without a schedule, the labels with which the first reservation was released count as the feed's former ones, and so as no reservation's own.

**Second fix.** If the first reservation stayed booked, a revision overwrote its labels, and no document showed that the feed had had the removed one. The feed now stores when it
lost each name, and deposits that with its settings. A released reservation that was created until then loses the label. Beyond 16 names, one entry stands for all, so such a feed's
released backups lose their own labels too. A removal by an earlier release is not recorded, and has only the rule above.
`SyncIT.billsNoReleasedBackupUnderALabelThatARevisionHasRemoved` failed before.

**Test.** `SyncIT.billsNothingUnderARemovedLabel`, which failed before, and `billsNoReplacedReservationUnderARemovedLabel`.

**A regression of this fix.** A model tester found that `statement --label` then omitted a booked backup which kept the label. Only released reservations lose it now (`SyncIT.billsABookedBackupUnderTheLabelThatItKeeps`).
