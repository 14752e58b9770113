# recovery-38: a recovered reservation occupied a link that the domain had given away

**Found by** a model tester of the operator's tools.

**Symptom.** After the backup the domain removes a link, and its neighbour adds one with the same ID. The restored domain put a reservation on its own old link, so the repeated removal and both imports got 409.

**Cause.** `RecordAdopter` took every link of the restored configuration for its own. It is the reverse of [recovery-28](recovery-28-link-taken-over.md).

**Options.** A conflict would block the link, and a blocked link cannot be removed.

**Fix.** The evidence lists the links of the border that the sender owns. While the configuration is lost, a record leaves such a link out. A neighbour that may have lost data itself sends no list, since its claim could be outdated and oversell the link.

**Left.** The old link is still used if that neighbour is suspended, runs an earlier release, or is heard only after another neighbour has returned the record, and if the domain has used the ID again for a link of its own with other ends. If the link was the last of its border, the repeated removal needs a temporary second link.
`known-bugs/core/restore_cannot_repeat_link_removal.py` shows the last case. It needs a conflict that permits the removal, which was not attempted.

**Test.** `RestartEvidenceTest.recoveredReservationOmitsLinkThatWasGivenAway`.
