# A repeated release added an outage

**Found by** the fixer, after one wrong credit in `ChangeFaultTest`.

**Symptom.** One domain credited an outage and the next did not. That fits the failure, whose record was not kept.

**Cause.** An outage that was declared after the release, within its second, was collected by the repeated `RELEASE`.

**Options.** Collecting nothing again would lose the outages of a recovered record.

**Fix.** A repetition collects only outages of earlier seconds.

**Cost and limits.** It can still occur if the origin's clock is ahead.

**Test.** `CreditTest.repeatedReleaseAddsNoOutageOfItsOwnSecond`.
