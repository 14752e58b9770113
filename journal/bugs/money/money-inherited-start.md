# An inherited replacement showed the wrong start

**Found by** the random simulation.

**Symptom.** A reroute's allocation started 4 s later than its reservation.

**Cause.** The fix of money-1 moves the start of the attempt, and a further leader decided that attempt with the planned start.

**Options.** Logging the moved start would cost a record.

**Fix.** The decision takes the start of the attempt.

**Cost and limits.** None.

**Test.** `CreditTest.inheritedReplacementHasTheStartOfItsAttempt`.
