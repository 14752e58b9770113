# upgrade-5: a restore lost the release of a reservation of 92ab653

**Found by** a model tester of upgrades. `resume` failed, and after `--force` the reservation was booked although its link was resold.

**Cause.** A record from downstream needed this domain's commit receipt, which 92ab653 never sealed.

**Options.** Accepting the release receipt alone would let a neighbour state the prices of a commit that the domain has lost.

**Fix.** `BorderRecords.addMissingReceipt` seals the receipt from the stored commit, for scans and for the evidence of a rollback.

**Cost and limits.** None. A release that 92ab653 itself has made after the backup has no receipt, and is still not recovered.

**Test.** `acceptance.test_upgrade.ReleaseWithoutReceiptsTest`.

**Second attempt.** That release was also lost in silence: `resume` succeeded with the reservation booked. `RecordAdopter.lacksUnsignedRelease` now makes such a record `unverified`, so `resume` fails and names it.
`known-bugs/upgrade/restore_loses_release_without_receipt.py` shows what remains after `--force`.

**No fix is possible** if the domain has lost that release before it ran a later release. Nothing that it has signed then depends on the release, so the downstream record is the same as that of a neighbour that has made the release up.
Adopting it would let any neighbour end and backdate a reservation. If the domain was upgraded before the loss, a pass that seals and deposits a receipt for each old release would help. It was not written, because a backup after the upgrade has the same effect.
