# recovery-40: a restore loses the decisions without a charge (open)

**Found by** the project itself, which had recorded it as a limit that `audit` excused.

**Cause.** A recovery returns decisions with their receipts, and a refusal has none. Only an origin deposits its refusals, and those are outcomes and not decisions.

**Options.** Each domain could deposit its refusing decisions. That adds a round to a neighbour to every refusal, and was not tried.

**Test.** `known-bugs/core/restore_loses_refusal_decision.py`. `audit` now exits with 1. The fault scenarios tolerate `lost_decision_count`, as before.
