# cli-41: a statement billed under a label that the feed no longer had

**Found by** a model tester of the clients.

**Cause.** The feed's labels were added to those of each reservation, and a released reservation keeps its old ones.

**Fix.** A released reservation whose labels came from a row has only the feed's labels. A first fix applied that to all, and so dropped a backup's own label, as a model reviewer found.

Without a schedule, the labels with which the first reservation was released count as the feed's former ones, and so as no reservation's own.

**Open.** If the first reservation stays booked, a revision overwrites its labels, and no document shows that the feed had the removed one. It looks like a
released backup's own, and is still billed. The origin would have to store the removed names, which adds to the size limits of groups and deposits. That was not tried.

**Test.** `SyncIT.billsNothingUnderARemovedLabel`, which failed before, and `billsNoReplacedReservationUnderARemovedLabel`.

**A regression of this fix.** A model tester found that `statement --label` then omitted a booked backup which kept the label. Only released reservations lose it now (`SyncIT.billsABookedBackupUnderTheLabelThatItKeeps`).
