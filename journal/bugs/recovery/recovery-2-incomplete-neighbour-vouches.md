# recovery-2: an incomplete neighbour vouched

**Found by** a model tester of restores. On the path a, b, c, the origin was rolled back and b restored. The origin served on b's word, and refused the retry of a confirmed request.
With both restored, a conflict in b hid the record from a's scan.

**Cause.** `RollbackDetector` opened the gate once all neighbours had answered, even with `incomplete` evidence, because a recovering neighbour waits for this domain's depth in turn.
`ScanResponder` returned only adopted records.

**Fix.** Incomplete evidence never vouches. A waiting domain instead reports one more than the least depth of the neighbours that it awaits, so the two count each other up as two recovering domains do.
Scans and evidence include the deferred records.

**Wrong guess.** A neighbour with a conflict first did not vouch at all. The simulation passed, but `test_restart_waits_for_operator_and_conflict_blocks_one_link` failed: one conflict
stopped every restarted neighbour. Once its scans are complete, such a domain has every record, so its evidence is sound if it includes the latest deferred ones.

**Cost.** A restarted domain waits for a recovering neighbour's scans.

**Tests.** `RestartEvidenceTest.recoveringNeighbourDoesNotVouch`, `neighbourReturnsRecordThatConflictsThere` and `neighbourWithConflictVouchesOnlyForCurrentState`.
`acceptance/test_restart_evidence.py` replaces the first script, whose setup required the origin to leave `awaiting_neighbour`.
