# dead-8: a request stayed at 503 after a write-off

**Found by** a model tester of write-offs.

**Symptom.** It showed after a restore of the origin, or if the origin was down during the write-off.

**Cause.** Only a notice of the write-off ended the request. That was complete, or never started for a released or ended attempt.

**Options.** Repeating old notices needs a sweep over all history.

**Fix.** A `COMMIT` that meets a written-off hold, attempt or neighbour is answered with `DISRUPTED`.

**Cost and limits.** A repeated `COMMIT` reads the attempt record.

**Test.** `WriteOffTest.restoredRequestEndsAtAWrittenOffHold` and `requestEndsWithFullCreditIfItsOriginWasDown`.
