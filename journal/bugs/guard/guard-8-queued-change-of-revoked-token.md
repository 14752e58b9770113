# guard-8: a revoked token created tokens

**Found by** a model tester of the operators' tools. 31 queued calls of a revoked operator token created valid tokens.

**Cause.** Changes of the configuration wait for each other, and the token was checked only before that wait.

**Fix.** `ConfigRoutes.commitEdit` checks the token again.

**Cost.** None measurable.

**Test.** `TokenValidityTest.queuedChangeHasNoEffectAfterRevocation`.
