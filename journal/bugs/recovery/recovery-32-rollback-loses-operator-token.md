# recovery-32: a rollback loses a rotated operator token

**Found by** a model tester of the operator's tools.

**Symptom.** All disks are reverted to before `carrier token rotate`. The domain reports `configuration_lost`, and `carrier resume` gets 401, because only the old token is valid.

**Cause.** No disk and no neighbour has the new token's hash. Only `carrier restore` takes it from the carrier's directory.

| Option | Verdict |
| --- | --- |
| Deposit the changes of tokens | Replicas derive deposits, so a follower on `af8462bf` would number its chunks differently. |
| Put the operator tokens into the signed position | Chosen. The position that proves the loss also has the tokens, so no scan precedes the first call. |

**Fix.** `OperatorTokenRecovery` seals them into each position, and installs those of the latest lost one. It does so only after a rollback: a restore has the carrier's directory, which is newer than an outdated position.
A change that the operator has made after the rollback stands.

**Cost and limits.** About 100 bytes in each position for each operator token. If all neighbours missed the rotation or run `adc90eb`, no copy of the hash exists, which is recovery-7.

**Tests.** `RestartEvidenceTest.rollbackKeepsTheLatestOperatorTokens` and `restoreKeepsItsOwnOperatorTokens`.
