# dead-4: a returning carrier committed a request that had got 410

**Found by** a model tester of write-offs.

**Symptom.** The returning carrier and the next one kept the capacity and the charge.

**Cause.** `INQUIRE` was answered with `COMMIT` for every committed record, also a written-off one.

**Options.** Letting them commit and then releasing gives the same sums, but frees the old reservation of a replacement in a carrier on afa51d9.

**Fix.** `INQUIRE` gets `ABORT`, the `RELEASE` of a write-off aborts a hold, and `WrittenOffCommits` stops every later `COMMIT`.

**Cost and limits.** A carrier on afa51d9 does not answer that `ABORT`, so such a release can stay unfinished. The 410 does not wait for it.

**Test.** `WriteOffTest.returningCarrierAbortsItsHold`.
