# recovery-28: a restored domain oversold a link that it had taken over

**Found by** a model tester of the operator's tools.

**Symptom.** After the backup, a neighbour removes a link, and the domain adds it under the same ID. A reservation that fills it is recovered without that link, and the link is sold again after the repeated `add-link`.

**Cause.** `RecordAdopter` took the owner of each link from the restored directory.

**Fix.** The evidence lists the links of the border that the receiver owns, according to the sender. A live record on such a link is a conflict until the operator has repeated the import and `add-link`.
While the configuration is lost, a record also waits for the evidence of its link's owner, because the other neighbour's scan may come first.

**Options.** Adding the load at `add-link` would rewrite allocations, and need a scan of them. The list of own links in a receipt would not reach the upstream neighbour.

**Cost.** With `configuration_lost`, transit records across the link of a neighbour that is down are stored, and applied only after `--force`.

**Regressions.** A model tester of this fix found two. The load of such a stored record is in no calendar, so a capacity cut below it got 200. A cut or maintenance window of a blocked link now gets 503
(`RestartEvidenceTest.linkOfADeferredRecordCannotBeCut`). The other is [recovery-34](recovery-34-refusals-after-forced-resume.md).

**Left.** A neighbour on an earlier release sends no list, and one that is down during a forced resume sends it too late.

**Tests.** `RestartEvidenceTest.recoveredReservationOccupiesLinkThatWasTakenOver`, and `test_recovery_waits_for_lost_border_and_lost_owner_of_link` in `acceptance/test_data_loss.py`.
