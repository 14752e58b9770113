# recovery-44: a rollback of the whole machine leaves no valid operator token (open)

**Found by** a model tester of the operator's tools. It is a regression of the fix of recovery-32: `af8462bf` resumes.

**Symptom.** A snapshot of the data directories and `cluster.json` is reverted to before `carrier token rotate`. `carrier resume` gets 401.

**Cause.** `OperatorTokenRecovery` installs the latest tokens, which revokes the one in the snapshot. The only copy of the new one was in the lost `cluster.json`.

**Options.** Keeping the snapshot's token would make a revoked operator token valid again, so that was rejected. A command that installs a token with the carrier's key would be a new feature.
Accepting the snapshot's token only for `carrier resume` has the same flaw, and leaves no token afterwards. Deriving rotated tokens from the carrier's key would make a rotation useless against a copy of that directory.
The domain cannot tell this rollback from one that has kept the new token, since both present the same disks and positions. These options were only reasoned about.

**Workaround.** `carrier backup --from-data` and a restore, which writes a new token to `cluster.json`. That was run on this bug's script, and `carrier resume` then succeeded.

**Test.** `known-bugs/core/machine_rollback_locks_operator_out.py`.
