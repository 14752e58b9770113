# operator-14: `audit` failed after a customer's last token was revoked

**Found by** a model tester of the operators' tools. It exited with 2 and checked nothing.

**Cause.** Only a customer can list its reservations, and the audit failed on every ledger entry that it could not compare.

**Options.** Issuing a token would make the audit change the domain.

**Fix.** If the origin has no token of that customer, the audit checks those records only for duplicates, and reports their number as `unlisted_count`. A token that only `cluster.json` lacks still fails it.

**Cost and limits.** Those reservations are not compared with their origin.

**Test.** `AuditAfterChangeTest`.
