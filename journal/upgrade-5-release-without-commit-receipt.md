# upgrade-5: a restore lost the release of a reservation of 92ab653

**Found by** a model tester of upgrades. `resume` failed, and after `--force` the reservation was booked although its link was resold.

**Cause.** A record from downstream needed this domain's commit receipt, which 92ab653 never sealed.

**Options.** Accepting the release receipt alone would let a neighbour state the prices of a commit that the domain has lost.

**Fix.** `BorderRecords.addMissingReceipt` seals the receipt from the stored commit, for scans and for the evidence of a rollback.

**Cost and limits.** None. A release that 92ab653 itself has made after the backup has no receipt, and is still not recovered.

**Test.** `acceptance.test_upgrade.ReleaseWithoutReceiptsTest`.
