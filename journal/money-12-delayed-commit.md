# money-12: a delayed commit was charged twice

**Found by** a model tester of the core.

**Symptom.** Two carriers charged the 70 s of the delay in both reservations.

**Cause.** They replaced a release time that was over 60 s old with their own.

**Options.** Accepting it only where the replacement is committed leaves the carriers that are only on the old path.

**Fix.** A `RELEASE` that names a replacement keeps its time, back to the arrival of the old reservation.

**Second fix.** That let a neighbour date a refund back. [money-21](money-21-verified-takeover.md) has the present rule.

**Test.** `CreditTest.delayedCommitChargesNoSecondTwice`.
