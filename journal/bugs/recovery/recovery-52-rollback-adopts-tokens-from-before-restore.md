# recovery-52: a rollback adopts operator tokens from before a restore

**Found by** a model tester, in the code.

**How it shows.** In the simulation: a neighbour sees a new operator token and stops. The token is revoked, and the domain is restored and resumed with `--force`.
A later rollback is detected, the neighbour returns, and the token is valid again.

**Cause.** With `follows_rollback`, `RollbackDetector.examinePosition` takes the tokens of any position that shows a lost configuration. The rollback has raised `incarnation`, so nothing tells which loss the position belongs to.

**Options.** A comparison of the position's last change with `suspended_until_ms` was rejected on reading: after a forced resume of the rollback itself, it would ignore the latest tokens.

**Fix.** `RecoveryState.previous_incarnation` keeps the incarnation before the rollback, and a position of an earlier epoch supplies no tokens. It still reports the lost configuration.

**Test.** `RestartEvidenceTest.rollbackAdoptsNoOperatorTokenFromBeforeARestore`. Before the fix, the same scenario had the revoked token. It was not run on real processes.
