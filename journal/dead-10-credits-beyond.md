# dead-10: the customer's credit differed from a surviving ledger

**Found by** a model tester of write-offs.

**Symptom.** The credit lacked a setup fee, included delivered time, or had no ledger entry.

**Cause.** A presumed release ignored the write-off, a recovered commit was dated back, and an ended reservation was skipped.

**Options.** Exact agreement is impossible for a running feed: the two sides write off at different times, and no signal passes between them. For the same
reason neither knows whether a `RELEASE` has crossed the dead carrier.

**Fix.** Both sides credit a pending release as a termination. Only the origin dates a commit back. A write-off covers what has ended since the session did.

The leader logs that time after 2 s, so a later one covers it too (`CreditTest.writeOffAfterAFailoverCreditsWhatEndedDuringTheAbsence`).

**Cost and limits.** Two records for each absence. One that begins during a failover or precedes a restore counts from the present leadership.

**Test.** `WriteOffTest.customerGetsTheCreditsOfTheCarriersBeyond`, `writeOffAfterARestoreKeepsTheDeliveredTime` and
`writeOffCreditsAReservationThatEndedDuringTheAbsence`.
