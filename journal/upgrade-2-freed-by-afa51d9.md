# upgrade-2: a feed read `ok` after a carrier on afa51d9 had freed it

**Found by** a model tester of upgrades.

**Symptom.** After a replacement's 410, that carrier sold the capacity again.

**Cause.** afa51d9 frees the old reservation when it commits the replacement.

**Options.** No signal asks afa51d9 whether it has an allocation. Its receipts have no version byte, which identifies it.

**Fix.** If the release of a written-off replacement returns such a receipt, and the paths share a carrier before the dead one, the origin terminates the old
reservation. A carrier beyond the dead one returns no receipt, and is not detected.

**Cost and limits.** A receipt names no domain, so the termination can be needless.

**Test.** None in the project, because it needs a build of afa51d9.
