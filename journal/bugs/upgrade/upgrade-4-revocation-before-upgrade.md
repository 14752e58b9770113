# upgrade-4: a revocation from before the upgrade was lost

**Found by** a model tester of upgrades. After the restore of a backup of `afa51d9` with `--keep-admitting`, a token that had been revoked before the upgrade booked a feed.

**Cause.** `config_version` counts from the first epoch, so it was 0 both in the upgraded domain and in every older backup.

**Options.** Counting from `config_change_count` would change how entries of format version 3 are applied.

**Fix.** The position names the latest stored configuration change, whichever release has made it. See [recovery-14](../recovery/recovery-14-busier-history.md), also for the cost.

**Tests.** `RestartEvidenceTest.detectsRollbackToBusierHistory` covers the comparison. The tester's script, which needs a build of `afa51d9`, passes.
