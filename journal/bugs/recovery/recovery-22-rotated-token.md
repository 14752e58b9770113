# recovery-22: a restore made a rotated token valid for good

**Found by** a model tester of the operators' tools. Repeating `token rotate` after the restore revoked the wrong token.

**Cause.** The restore added the token of `cluster.json` beside its predecessor, and nothing recorded which of the backup's tokens that was.

**Fix.** `token rotate` appends the old token's hash to `replaced-tokens` in the domain's directory, and `restore` revokes those that the backup has.

**Cost.** A rotation by an earlier release is not in that file; revoke its predecessor by ID.

**Test.** `acceptance.test_tokens.RestoredTokenTest`.
