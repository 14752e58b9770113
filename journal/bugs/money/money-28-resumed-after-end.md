# money-28: a resumed revision charged the last second of an ended part

**Found by** a model tester of the core. It is a regression of the fixes of money-1 and money-16 together.

**Symptom.** Halving the bandwidth cost every carrier's setup fee, if the running part ended before a new leader continued the revision.

**Cause.** The member for that part keeps its last second, and a replacement that arrives after the old end was credited nothing.

**Options.** Dropping the member would change a recorded group's request IDs. Refusing the revision would fail a valid change of the later parts.

**Fix.** Such a replacement's whole price is credited if it has no time after the old end. It cannot buy another match, so money-16 stays fixed.

**Second fix.** After more than 60 s that member, and with it the revision, was refused with `interval_ended`. That rule now exempts a replacement that ends no later than what it replaces.

**Cost and limits.** The feed still lists the reservation of one second. The credit is at most the old price, and a disrupted part gets the credit of its disruption instead, which omits that second.

**Test.** `CreditTest.revisionThatIsContinuedAfterTheEndOfAPartAddsNoCostForIt`.
