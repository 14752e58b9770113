# dead-16: a written-off replacement released the running feed

**Found by** a model tester of the write-off fixes. It is a regression of the fix of dead-9.

**How it showed.** A carrier wrote the origin off while a running feed's move was committing. On the origin's return the move got 201, and released the healthy old reservation.

**Cause.** `TerminationRecorder` let a running request commit after such a write-off, since that carrier keeps the price of the time until then.

**Fix.** That applies only to a single request that replaces nothing. A group or replacement ends with 410, as with `adc90eb`.

**Cost.** That carrier may keep the price of the time before its write-off, as in dead-9. A `COMMITTED` that overtakes the notice could still confirm a single replacement; that was not tried.

**Test.** `CreditTest.groupOfAWrittenOffOriginIsConfirmedUnlessItReplaces`.
