# recovery-44: a rollback of the whole machine leaves no valid operator token

**Found by** a model tester of the operator's tools. It is a regression of the fix of recovery-32: `af8462bf` resumes.

**Symptom.** A snapshot of the data directories and `cluster.json` is reverted to before `carrier token rotate`. `carrier resume` gets 401.

**Cause.** `OperatorTokenRecovery` installs the latest tokens, which revokes the one in the snapshot. The only copy of the new one was in the lost `cluster.json`.

**Options.** Keeping the snapshot's token would make a revoked operator token valid again, so that was rejected.
Accepting the snapshot's token only for `carrier resume` has the same flaw, and leaves no token afterwards. Deriving rotated tokens from the carrier's key would make a rotation useless against a copy of that directory.
The domain cannot tell this rollback from one that has kept the new token, since both present the same disks and positions. These options were only reasoned about.

**Fix.** `carrier token reset` signs a bearer token with the CA's key, which the nodes accept for 5 minutes, and creates a new operator token with it. The key already decides who is a node of the domain,
so it gains no power. A route without a token would have needed its own forwarding to the leader. Any caller can send such a token, so each thread verifies at most 10 signatures a second.

**Tests.** `AuthorityTokensTest`, and `test_key_of_the_ca_replaces_a_lost_token` in `acceptance/test_tokens.py`.
