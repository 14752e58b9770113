# recovery-24: a backup from before the first import

**Found by** a model tester of the operator's tools. Restored with `--keep-admitting`, the domain served at once, answered 404 for a confirmed feed, and sold its link again.

**Cause.** `DomainRecovery` completed a recovery that had no neighbour to ask.

**Options.** Rejecting the option would leave a plain restore, whose `awaiting_resume` gives the same 404 and accepts revoked tokens.

**Fix.** A recovery that begins without a neighbour sets `configuration_lost`.

**Cost.** A domain that really has no neighbour needs `carrier resume` after every restore.

**Limit.** A rollback to such a snapshot looks exactly like the restart of a domain without neighbours, which must not wait.

**Tests.** `RestartEvidenceTest.backupWithoutNeighboursWaitsForOperator` and `acceptance/test_restart_evidence.py`.
