# dead-9: a request with 410 stayed charged

**Found by** a model tester of write-offs.

**Symptom.** The customer paid for the time until the write-off.

**Cause.** The writing domain guessed from its memory whether the commit was acknowledged, and fixed its credit without the origin.

**Options.** Deferring every credit until the origin answers would leave a termination beside a dead origin uncredited.

**Fix.** After the write-off of a downstream neighbour, the credit waits for the origin's `RELEASE`. A returning origin confirms a running request that all
domains have committed. A termination of a request that the origin reports as pending is dated back to its start.

**Cost and limits.** That credit is pending while the origin is down. Since [money-20](../money/money-20-deferred-credit.md), the credit of a termination waits too, so a later 410 also credits that request in full
(`CreditTest.requestThatIsTerminatedWithoutTheOriginAndThenWrittenOffIsCreditedInFull`).

**Test.** `WriteOffTest.requestEndsWithFullCreditIfItsOriginWasDown` and `terminatedMemberOfAWrittenOffGroupIsCreditedInFull`.
