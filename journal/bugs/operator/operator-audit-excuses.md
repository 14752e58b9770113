# The audit excused too much, and once too little

**Found by** model reviewers of the checks. A model tester of the operators' tools found the last row.

| Excuse | Now |
| --- | --- |
| Any link or site of a past route | Only one whose removal its carrier's changes list, or that a restore may have lost |
| Any record of a customer without a token | Only if the origin has revoked a token that can be that customer's. The charges must then match along the path. |
| A decision that a restore has lost | Exit code 1, and the known issue recovery-40 |
| A pending request | A violation if it outlasts 10 s of the audit, unless a domain has yet to resume |
| Any price | Recomputed from the terms, unless they have changed since or the reservation is a replacement |
| Nothing was checked beside a dead carrier | The others are checked |
| None for a release that cannot cross a closed border | A credit of 0 for an ended reservation may be missing beyond a removed link |

**What remains.** Past capacity, earlier terms and a hold's past reachability are in no listing: the changes have new values, but not the initial ones. Credits and
replacements are not recomputed, which was not tried.

**Test.** `AuditTest.reportsDefect`, `AuditAfterChangeTest` and `HistoryCheckTest` cause each kind of violation, and `ReconcilerTest` each difference and finding.

**Changed tests.** `acceptsPartialCommitOfPendingReservation` now lets its request end. The tests of removed links and of a former customer now need the removal or revocation.
