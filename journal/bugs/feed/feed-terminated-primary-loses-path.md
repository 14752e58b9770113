# A primary that was bought again lost `path` and `diverse_from_path`

**Found by** a model tester of the core. After the termination of a protected feed's primary, a revision bought it on the path that the customer had excluded.

**Cause.** Only the leg's reservations had those fields, and the feed drops a released one.

**Fix.** The termination of the primary's last reservation stores them in `Feed.primary_constraints`, until the next primary joins. The feed's document
and its deposit have that `path` in between. A release by the customer [gives it up](../../runs/open-leads.md#real).

**Test.** `RevisionTermsTest.primaryThatIsBoughtAgainKeepsItsConstraints`.
