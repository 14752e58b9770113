# dead-20: a termination that a release had overtaken got 200

**Found by** a model tester of the core, once. A scenario reproduced it in each transit domain and in the last one.

**Symptom.** The operator got 200, but the customer only the credit of the refund tiers.

**Cause.** The call reads the allocation in the background. A release during that read had fixed the credit before the termination was recorded.

**Options.** Adding the termination afterwards would differ from the credits that later domains have written.

**Fix.** The call checks the attempt record again in the turn in which it records the termination, and answers 404 as after any release.

**Test.** `CreditTest.terminationThatRacesAReleaseSucceedsOnlyWithItsCredit`.

The same tester saw no credit of 0 beyond a written-off carrier, after the release of a reservation that had ended. No signal reaches those carriers, and no amount differs. The manual now says so.
