# feed-38: a written-off path blocked every revision

**Found by** a model tester of the fix that keeps the fixed `path` of a terminated primary. It was a regression of that fix.

**Symptom.** A write-off terminated the primary. An extension of the feed got 409 with `unreachable`, although a third route was free, and the feed showed no `path`.

**Cause.** The path was kept whatever had caused the termination.

**Fix.** A write-off ends a fixed path, as an outage does (`Reservations.passesOnFixedPath`). After another termination the kept path is still missing from the feed's document.

**Test.** `FeedIntentTest.writeOffEndsTheFixedPathOfAPrimary`.
