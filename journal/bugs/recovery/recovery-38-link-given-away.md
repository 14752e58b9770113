# recovery-38: a recovered reservation occupied a link that the domain had given away

**Found by** a model tester of the operator's tools.

**Symptom.** After the backup the domain removes a link, and its neighbour adds one with the same ID. The restored domain put a reservation on its own old link, so the repeated removal and both imports got 409.

**Cause.** `RecordAdopter` took every link of the restored configuration for its own. It is the reverse of [recovery-28](recovery-28-link-taken-over.md).

**Options.** A conflict would block the link, and a blocked link cannot be removed.

**Fix.** The evidence lists the links of the border that the sender owns. While the configuration is lost, a record leaves such a link out. A neighbour that may have lost data itself sends no list, since its claim could be outdated and oversell the link.

**An ID with other ends.** The domain can also use the ID again for a link of its own. A record names the neighbour at the end of each link, so a mismatch with the restored link proves the lost removal.
Such a record is a conflict, which permits that removal. Forbidding the reuse of IDs would have broken a working call, and not covered the IDs that were already reused.

**Left.** The old link is still used if the neighbour that took it over is suspended, or is heard only after another neighbour has returned the record. Both links then have the same ends.

**Tests.** `RestartEvidenceTest.recoveredReservationOmitsLinkThatWasGivenAway` and `recoveredReservationWaitsForTheLinkThatHasTakenTheIdOfAnother`.
