# recovery-4: a second restore forgot `configuration_lost`

**Found by** a model tester of restores. After a second restore with `--keep-admitting`, a revoked token worked.

**Cause.** The first restore had overwritten the neighbours' position, which was the only proof. The record of a restore also replaced the recovery state of its backup.

**Fix.** A domain sends no position while `configuration_lost` is true. A restore keeps the lost configuration and the deferred records of its backup.

**Cost.** A rollback within that suspension shows only in the neighbours' records, and the domain admits nothing during it.

**Tests.** `RestartEvidenceTest.secondRestoreKeepsLostConfiguration` and `acceptance/test_restart_evidence.py`.
