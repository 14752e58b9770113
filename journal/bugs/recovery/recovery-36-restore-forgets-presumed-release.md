# recovery-36: a restored transit domain never sent a presumed release

**Found by** a model tester of the operator's tools.

**Symptom.** A transit domain writes its downstream neighbour off, and is restored. It took the release back from upstream as complete, so the returning neighbour kept the allocation and wrote no credit.

**Cause.** No receipt has `release_presumed`.

**Options.** Repeating every recovered `RELEASE` would lengthen every recovery. A field in the receipt would not cover existing ones.

**Fix.** A recovered credit with this domain's write-off of the next one counts as presumed, and `PresumedReleases` also runs after a recovery. A repeated `RELEASE` changes nothing.

**Test.** `RestartEvidenceTest.restoredTransitDomainSendsTheReleaseThatItHadPresumed`.
