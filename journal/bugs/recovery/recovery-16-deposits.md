# recovery-16: a restored origin forgot revisions that bought nothing

**Found by** a model tester of the core.

**Symptom.** After a restore, the retry of a refused revision got 201 and cost money, and the retry of a change of labels undid a later one.

**Cause.** Only `COMMIT` and `RELEASE` left anything with a neighbour. Without an outside copy, a lost ID looks like a new one.

**Fix.** Deposits. `DepositTable` derives one from each log entry that has a refusal, a group, new settings of a feed, a reservation within the domain or an outage. `DepositSender` copies them to every
neighbour, and `PendingCalls` delays the answer until one has acknowledged. The scan returns them, and `DepositAdopter` keeps the latest value of each row. The evidence names the last deposit, so a rollback of one is detected.

| Option | Verdict |
| --- | --- |
| The leader appends the deposit as a record | It doubles an entry, and the largest group already fills more than half of one. |
| Mark rows as dirty, and send their present values | A group could arrive without its feed. |
| Send to one neighbour | Its own restore would lose the deposits, and the next neighbour would have to catch up while calls wait. |
| Log the acknowledgements | Not needed: each session asks the neighbour for its last chunk, which also repairs a restored neighbour. |
| Adopt the deposited rows as they are | A reservation would exist without its attempt record while that is in conflict. So a commit still comes from the neighbour's record. |

A model tester of this fix found three gaps, each now a case of `DepositTest`: a 410 whose commit no neighbour had, the outage of a link that the backup lacked, and an outage that was declared
again during the recovery.

**Cost.** Those answers take one more round trip and a replication round of the neighbour. Every neighbour stores every deposit, without a quota.
A domain whose only connected neighbours never acknowledge answers such calls with 503. One that loses its disks while no neighbour is connected still loses that time.

**Seed 232** of `RandomRollbackTest` loses `earlier_refusals` if the checker compares them: the origin stops just after a plain 201, which does not wait for that deposit.
Waiting would add a neighbour's replication round to every setup with a crankback, for a field that changes no outcome or amount. It was left, and the manual lists it.

**Test.** `DepositTest`, `RestoreDifferentialTest` and `acceptance/test_deposits.py`. Three scenarios of `DisruptedRestoreTest` and `GroupRestoreTest` need a loss that no longer occurs, so they now run with
neighbours that keep no deposits; their assertions are unchanged. `test_outages_survive_restores_of_owner_and_origin` expects both outages, and `FeedRestoreTest` the labels of a released feed.
