# recovery-47: a restored transit domain never sent a release that had crossed a written-off neighbour

**Found by** a model tester of the operator's tools. It is a rest of recovery-36.

**Symptom.** On a, b, c, d, e, a release crosses c, which dies and is written off. After a restore of b and the return of c, c never writes the credit that the customer has got, and `audit` exits with 1.

**Cause.** The recovery inferred `release_presumed` from a write-off among the disruptions. A crossed release has none, and neither has one across a closed border.

**Options.** Treating every credit without a downstream receipt as presumed would repeat each release beside a neighbour that seals none.

**Fix.** The receipt of the credit has `release_presumed`. The inference stays for the receipts of earlier releases.

**Test.** `DepositTest.restoredTransitDomainRepeatsACrossedRelease`.
