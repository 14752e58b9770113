# recovery-19: a restore ended an outage in silence

**Found by** a model tester of the core.

**Symptom.** The feed got `restored`, and the link was sold again.

**Cause.** An outage is a configuration change, which no neighbour kept.

**Fix.** Declarations and withdrawals are part of the [deposit](recovery-16-deposits.md). A recovered outage keeps its serial, so the origins see no change. Its configuration change has a new `seq`, so a reconciliation also looks at the deposited row.

**Test.** `DepositTest.outageSurvivesTheRestoreOfItsOwner` and `acceptance/test_deposits.py`.
