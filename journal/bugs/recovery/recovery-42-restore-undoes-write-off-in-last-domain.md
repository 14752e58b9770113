# recovery-42: a restore of the last domain undoes its write-off

**Found by** a model tester of the operator's tools. It is the rest of [recovery-35](recovery-35-restore-undoes-write-off.md), and no regression.

**Symptom.** On the path a, b, carrier b writes a off, which frees and credits the reservation. After a restore of b the allocation is back and the credit is gone. When a returns, the customer is charged in full.

**Cause.** The release of a last domain reaches no neighbour, so it has no receipt. Only an origin deposits such a release.

Its twin is a transit domain whose downstream neighbour is down too.

| Option | Verdict |
| --- | --- |
| A new rule or field from which the replicas derive the deposit | A follower of an earlier release would number its chunks differently. |
| Deposit the order of the write-off | Its repetition would credit at another time, and miss the reservations that the backup lacks. |
| The leader logs the chunks itself | Chosen. Every release of format version 4 replays that record, because a recovery writes it. |

**Fix.** `ReleaseHandler` deposits the attempt record in the entry of its release or credit, if the upstream neighbour is written off and no downstream one is connected. `DepositAdopter` passes it to `RecordAdopter` like a neighbour's record.
It has the commit too, so it does not matter whether the backup has that, or when the upstream neighbour returns. The adoption restores the termination, which tells the origin.

**Cost and limits.** One deposit for each such release, and two if the credit follows later. A domain without another connected neighbour deposits later, which is recovery-7.
A replacement that only the deposit returns does not free what it has replaced; that reservation's own release does.

**Tests.** `DepositTest.writeOffInTheLastDomainSurvivesARestore` and `writeOffBetweenTwoDeadCarriersSurvivesARestore`, and `test_restore_keeps_write_off_in_last_domain` in `acceptance/test_deposits.py`.
