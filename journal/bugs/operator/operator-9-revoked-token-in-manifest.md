# operator-9: `audit` failed with 401 after a revocation

**Found by** a model tester of the operators' tools. Once a customer's only token was revoked, every audit exited with 2.

**Cause.** `carrier token revoke` left the token in `cluster.json`. `add-site` and `remove-site` likewise left its `sites` outdated.

**Fix.** These commands update the file.

**Cost.** `token revoke` makes one call for each stored customer token.

**Test.** `acceptance.test_tokens` and `acceptance.test_removals`.
