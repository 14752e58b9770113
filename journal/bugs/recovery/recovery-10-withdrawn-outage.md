# recovery-10: a restored domain announced a withdrawn outage

**Found by** a model tester of restores.

**Symptom.** A feed that was booked after the withdrawal got `impaired`, and was rerouted.

**Cause.** The backup had the outage, and the domain announced it as soon as its scans had ended.

**Fix.** The withdrawal returns with its [deposit](recovery-16-deposits.md) during the scan, which precedes every announcement.

**Test.** `DepositTest.withdrawnOutageImpairsNothingAfterARestore`.
