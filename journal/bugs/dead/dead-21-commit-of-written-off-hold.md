# dead-21: a returning carrier kept its commit of a written-off hold

**Found by** the simulation, once it let the written-off carrier return (seed 43).

**Symptom.** The request had got 410, but the carrier kept the allocation and the charge for good.

**Cause.** `COMMIT` leaves before the sender's record is durable. If a failover lost that record and the receiver then died, the write-off found only a hold. A returning carrier learned of that by `INQUIRE`, which it sends only for a hold of its own.

**Options.** The index of presumed releases is written with a credit, and a hold has none. A new record for it would differ on the followers of an earlier release.

**Fix.** The write-off stores a row for each hold toward the neighbour. When that returns, it gets the `ABORT` with the write-off until it answers, and so credits in full. That holds for the origin and for a transit domain.

**Cost and limits.** Two records for each such hold. Holds that an earlier release has written off have no row.

**Test.** `WriteOffTest.returningCarrierCreditsItsCommitOfAWrittenOffHold`, and `DeadCarrierChecker.checkReturn` in every run with a dead carrier.
