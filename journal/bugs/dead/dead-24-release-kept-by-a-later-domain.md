# dead-24: the checker missed a release that had crossed the dead carrier

**Found by** seed 179 of `RandomSimulationTest.abstractBackendFinishesAroundADeadCarrier`, at `e1f50a42`.

**Symptom.** After the write-off, the last domain's ledger had a credit of 990,002 micros, and the origin had presumed 3,001,009.

**Cause.** The checker was wrong. On the path A, B, C, D, the `RELEASE` reached D, which credited by its tiers. C had relayed it, and crashed before its own record was durable. B then died.
So C credited by the write-off, as A presumed, and D kept its credit. Promise 4 allows that difference until B returns, and [dead-19](dead-19-write-off-during-release.md) proves that no protocol prevents it.
`WriteOffLedgerChecker` exempted a release that had crossed, but looked for it only in C.

**Options.** C could presume figures for D, since it knows that it has never answered. That closes only the window of C's replication round, and [narrowing the doubt](../../decisions/presumed-credits.md) has caused bugs before.

**Fix.** The checker also exempts a later domain if the origin's side has presumed, and that domain had written its credit before the write-off. After the return it still requires equal ledgers, and the seed has them.

**Test.** `DeadCarrierTest.releaseThatOnlyTheLastDomainHasKeptConvergesAfterTheReturn`, with the exact credit before and after the return.
