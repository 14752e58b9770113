# recovery-23: a restore reinstated a token that was revoked before the backup

**Found by** a model tester of the operators' tools. Another operator had revoked the token of `cluster.json`, and it worked again after the restore.

**Cause.** `restore` took every token that the backup lacks for a newer one.

**Options.** Always writing a new token would invalidate copies of a newer one that is in use.

**Fix.** If the bootstrap file or one of the backup's changes has issued the token, it was revoked. `restore` then writes a new one to `cluster.json`, and says so.

**Cost.** None.

**Test.** `acceptance.test_tokens.RestoredTokenTest`.
