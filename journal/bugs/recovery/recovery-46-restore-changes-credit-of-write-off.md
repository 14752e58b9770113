# recovery-46: a restore of the origin changed the credit that its write-off had presumed

**Found by** a model tester of the operator's tools. It is a rest of recovery-35, combined with the open dead-10.

**Symptom.** Both sides write a dead carrier off, 10 s apart. The origin is restored, and the carrier returns. The `DELETE` and the origin's ledger then have the later credit of the far side.

**Cause.** The deposited release was continued as an ordinary one, which takes the times in `RELEASED`.

**Options.** A flag in the deposited reservation would lack a write-off that only the attempt record has.

**Fix.** That of [recovery-45](recovery-45-written-off-feed-conflicts-with-rebooking.md): the deposit has the credited attempt record, and the recovery writes the credit from it.

**Limit.** If the returned carrier has a credit of its own and its record arrives before any deposit, its figures stand.

**Test.** `DepositTest.releaseByAWriteOffKeepsItsPresumedCredits`.

**Second fix.** The record could arrive first only after a forced resume without the deposit. That now needs a quorum of the [witnesses](../../decisions/witnesses.md): `DepositTest.recordOfAReturnedCarrierKeepsThePresumedCredits`.
