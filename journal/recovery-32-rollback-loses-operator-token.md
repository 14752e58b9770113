# recovery-32: a rollback loses a rotated operator token

**Found by** a model tester of the operator's tools.

**Symptom.** All disks are reverted to before `carrier token rotate`. The domain reports `configuration_lost`, and `carrier resume` gets 401, because only the old token is valid.

**Cause.** No disk and no neighbour has the new token's hash. Only `carrier restore` takes it from the carrier's directory.

**Open.** A fix would deposit the changes of tokens, as those of outages are. That changes who can authenticate during a recovery, and there was no time to test it.
The manual has the remedy, which was run on nodes: a backup from the stopped disks, and its restore.

**Test.** `known-bugs/core/rollback_locks_operator_out.py`.
