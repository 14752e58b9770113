# recovery-44: a rollback of the whole machine leaves no valid operator token (open)

**Found by** a model tester of the operator's tools. It is a regression of the fix of recovery-32: `af8462bf` resumes.

**Symptom.** A snapshot of the data directories and `cluster.json` is reverted to before `carrier token rotate`. `carrier resume` gets 401.

**Cause.** `OperatorTokenRecovery` installs the latest tokens, which revokes the one in the snapshot. The only copy of the new one was in the lost `cluster.json`.

**Options.** Keeping the snapshot's token would make a revoked operator token valid again, so that was rejected. A command that installs a token with the carrier's key would be a new feature.

**Workaround.** `carrier backup --from-data` and a restore, which takes the token from the carrier's directory.

**Test.** `known-bugs/core/machine_rollback_locks_operator_out.py`.
