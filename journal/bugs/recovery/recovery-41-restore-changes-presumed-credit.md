# recovery-41: a restore of the origin credited a crossed release as a termination

**Found by** a model tester of the operator's tools. It is a regression: the fixes of dead-19 and recovery-35 did not combine.

**Symptom.** On a, b, c, d, a release crosses b, which then dies and is written off. Every ledger credits by the refund tiers. After a restore of a and a repeated write-off, the `DELETE` and a's ledger had the whole price.

**Cause.** `release_crossed` is only in the attempt record, and the deposit has only the reservation. The answer did not wait for that deposit either, because it has no disruption.

**Options.** A deposit of the attempt record needs a new rule in the replicas, and its adoption. A copy of the flag in the restored reservation would miss a release that the backup already has as pending.

**Fix.** The deposited reservation has `tiers_presumed`. A restored origin reads it from the deposit when a write-off completes the release. An answer with that field waits for the deposit.

Since [recovery-46](recovery-46-restore-changes-credit-of-write-off.md) the deposit also has the credit itself.

**Second fix.** A write-off that was repeated after a forced resume, before the deposit had returned, still terminated the reservation. A forced resume now needs a quorum of the [witnesses](../../decisions/witnesses.md): `DepositTest.repeatedWriteOffKeepsTheCreditOfItsDeposit`.

**Test.** `DepositTest.releaseThatHasCrossedAWrittenOffCarrierKeepsItsCreditAfterARestore`.
