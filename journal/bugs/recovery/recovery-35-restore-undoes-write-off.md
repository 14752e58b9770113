# recovery-35: a restore of the origin undid the releases of a write-off

**Found by** a model tester of the operator's tools.

**Symptom.** The origin writes its next hop off, and a feed is terminated and credited. After a restore and that neighbour's return, the feed was booked and charged again, although its `DELETE` had got 200.

**Cause.** A plain release across a border is not deposited, because its receipts determine it. A presumed release reaches no neighbour, so it has no receipt.

**Options.** Replicas derive the deposits from the log, so a new rule there would number the chunks differently when entries of `af8462bf` are replayed. Depositing the order would terminate at another time.

**Fix.** Before it completes a presumed release, the origin logs the reservation as a related one, which is always deposited. The recovery then continues that release with its original time. The answer and the write-off's wait for the deposit.

**Cost and limits.** One deposit for each such release. The order itself is not deposited, so repeat it if the neighbour is still down.

**Tests.** `DepositTest.releaseByAWriteOffSurvivesARestore`, and `test_restore_keeps_release_by_write_off` in `acceptance/test_deposits.py`.
