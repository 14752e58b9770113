# money-23: a stalled revision exceeded its cost limit

**Found by** a model tester of recorded histories.

**Symptom.** `cost_micros` was above `max_cost_micros` after a commit of 12 s.

**Cause.** The limit counted the credits at the vote, but the releases took the time of the confirmation.

**Options.** A decided group cannot be refused any more.

**Fix.** A group's releases take its arrival time, as its replacements do.

**Cost and limits.** After 60 s, the other carriers credit from their own time, and so less than `cost_micros` counts.

**Test.** `CreditTest.stalledRevisionReleasesAtItsArrival`.
