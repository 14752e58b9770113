# money-18: a termination freed a reservation whose replacement was committing

**Found by** a model tester of the core.

**Symptom.** The carrier freed and credited the feed, and its operator then got 404.

**Cause.** The origin did not answer while the replacement committed, and the carrier took that for silence.

**Options.** A carrier on both paths could look at its own hold, but one that is only on the old path could not.

**Fix.** The origin's interim answer restarts the carrier's timeout. That answer now differs from the notice in a field that earlier releases keep; they drop its flags, and took it for the final one.

**Cost and limits.** The termination stays at 202 while that commit is stalled. A dishonest upstream neighbour can claim one, and pays for the allocation meanwhile. Behind a dead carrier, its write-off ends the wait
(`CreditTest.terminationFollowsTheWriteOffOfAStalledReplacement`). A time limit would let both the termination and the replacement succeed while the origin is reachable.

**Test.** `CreditTest.terminationWaitsForADecidedReplacement`.
