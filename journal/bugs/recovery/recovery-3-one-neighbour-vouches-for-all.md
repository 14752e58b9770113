# recovery-3: one neighbour vouched for all borders

**Found by** a model tester of restores. A neighbour that had been down during the lost writes answered first. The rolled-back origin answered 404 for a confirmed feed, and sold its link again.

**Cause.** `StartupGate` opened on the first complete evidence, although a neighbour knows only its own border and the positions that it has received.

**Options.** A quorum or a timer has the same fault. The missing neighbour may be the only one that has the record.

**Fix.** The gate waits for every neighbour that is not written off, or for `carrier resume`. A write-off works meanwhile. Holds are settled after the first evidence, and no new attempt starts.
A node that has followed a leader of `afa51d9` or `92ab653`, which log no verified term, does not wait, so that a rolling upgrade needs no operator.

**Cost.** A full restart beside a dead neighbour needs the operator.

Settling holds early caused [recovery-26](recovery-26-waiting-origin-commits.md).

**Tests.** `RestartEvidenceTest` and `acceptance/test_restart_evidence.py`. The latter replaces the script, which restarted a domain beside a dead neighbour in its setup.
`restartedDomainWaitsForEveryNeighbour` replaces `RollbackTest.servesWhileNeighbourIsDown`, which asserted the old rule, and `DataLossTest.restartedDomainWaitsForNeighbourOrOperator` starts both neighbours.
`DeadCarrierChecker` resumes every neighbour of the dead carrier instead of only the isolated ones, and gives them no additional time.
