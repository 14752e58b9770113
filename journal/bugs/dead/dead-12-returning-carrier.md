# dead-12: a returning carrier never credited

**Found by** a model tester of write-offs.

**Symptom.** It kept allocations and charges, and could not terminate some of them.

**Cause.** A presumed release was never sent.

**Options.** Manual terminations give other billing times, so `reconcile` never agreed.

**Fix.** The table `PRESUMED_RELEASE` lists them, and `PresumedReleases` sends each with its time when the neighbour connects. Releases that an earlier version
has presumed are not listed.

**Cost and limits.** A row for each presumed release.

**Test.** `WriteOffTest.returningCarrierWritesThePresumedCredit`. `DownstreamWriteOffTest` in `acceptance/test_leaving.py` expected the differences, and now
requires agreement.
