# Neighbours kept deposits without a quota

**Found by** a model's reading of the deposits.

**Symptom.** A neighbour could fill a domain's disks with deposit batches, as fast as the domain replicates.

**Options.** A rate limit only delays that. Deleting old chunks would lose what an old backup needs. Withholding the acknowledgement would make an honest neighbour answer 503.

**Fix.** `DepositKeeper` counts each neighbour's bytes in its last chunk, and from `maxDepositBytes` on answers `deposit_quota_exceeded`. The sender then treats it as not connected. Both log it.

**Cost and limits.** A domain all of whose neighbours are full has the risk of recovery-7, until one raises the setting. Chunks that an earlier release has stored are not counted.
A sender on `af8462bf` ignores the answer, and gives 503 if it has no other neighbour.

**Test.** `DepositTest.neighbourStoresDepositsUpToItsQuota`.

A model reviewer saw that test fail with `rejectIfFull` disabled.

**Promises.** Beside full neighbours a restore breaks B2 and B5 as in recovery-7, although they are connected. Chunks are never deleted, so honest use reaches the quota too. `adc90eb` lost the same records
at every restore (W6, W22). The README's row of recovery-7 now names the quota, and `DepositQuotaTest.expectedFailureRestoreLosesLocalReservationsBeyondTheQuota` shows the loss.

**Later.** A witness now drops its oldest deposits instead; see [Witnesses](../../decisions/witnesses.md) and `WitnessWindowTest`.
