# feed-44: the quote of a revision ignores the hold quota (open)

**Found by** a model tester of the core. The quote was available, and the revision got a final 409 `hold_quota`.

**Cause.** A revision holds all its members at once. `PlanQuote` quotes them singly, and `HoldQuota.findGroupRefusal` counts only siblings that are held. The planned loads
in a quote's context omit the members of another time.

**Options.** Not built: the context needs, for each domain of the path, the number and bandwidth of the earlier members that enter it from the same neighbour.

**Test.** `known-bugs/core/quote_ignores_hold_quota_of_revision.py` is expected to fail.
