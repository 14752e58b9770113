# A primary that was bought again lost `path` and `diverse_from_path`

**Found by** a model tester of the core. After the termination of a protected feed's primary, a revision bought it on the path that the customer had excluded.

**Cause.** Only the leg's reservations had those fields, and the feed drops a released one.

**Fix.** The termination of the primary's last reservation stores them in `Feed.primary_constraints`, until the next primary joins. The feed's document shows no
`path` in between. No deposit has the field, so after a restore it depends on the order in which the receipts return.

**Test.** `RevisionTermsTest.primaryThatIsBoughtAgainKeepsItsConstraints`.
