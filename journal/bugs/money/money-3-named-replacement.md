# money-3: a replacement's credit was lost

**Found by** a model tester of recorded histories.

**Symptom.** It showed if the replacement's `RELEASE` overtook that of the old reservation.

**Cause.** A domain found the replacement by its overlap, which ends with either release.

**Options.** Keeping the overlap would still count a replacement that was never confirmed.

**Fix.** `RELEASE` names the confirmed replacement.

**Cost and limits.** Beyond a carrier on an earlier release, the overlap still decides.

**Test.** `CreditTest.replacementCreditSurvivesTheEarlierReleaseOfTheReplacement`.
