# feed-44: the quote of a revision ignored the hold quota

**Found by** a model tester of the core. The quote was available, and the revision got a final 409 `hold_quota`.

**Cause.** A revision holds all its members at once. `PlanQuoter` quotes them singly, and `HoldQuota.findGroupRefusal` counted only siblings that are held.

**Fix.** `Siblings.planned_holds` has, for each border of the path, the number and bandwidth of the earlier members that cross it. A carrier of the previous release ignores the field.

**Test.** `RevisionLoadTest.quoteAndRevisionAgreeOnTheHoldQuota`.
