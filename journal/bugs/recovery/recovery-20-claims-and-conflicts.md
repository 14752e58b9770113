# recovery-20: a lost claimed disruption, and a conflict blamed on an outage

**Found by** a model tester of the core.

**Symptom.** After a restore, `reconcile` no longer reported a transit domain's `claimed_disruption`. A link that a conflict blocked refused requests because of "an outage or maintenance".

**Cause.** Outside the origin, a release receipt had only the terminations of its own domain. A blocked link is a maintenance window without a mark.

**Fix.** The receipt of a credit has the earliest disruption of each side, which is what a reconciliation reports. The window of a conflict has its own ID.

**Cost.** Up to three disruptions more in each such receipt.

**Test.** `RecoveredHistoryTest.creditKeepsItsClaimedDisruption` and `refusalNamesTheConflictThatBlocksALink`.
