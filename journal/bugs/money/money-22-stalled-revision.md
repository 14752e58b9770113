# money-22: a stalled revision was charged twice

**Found by** a model tester of the write-off fixes. It is a regression of the fix of dead-7.

**How it showed.** A revision's commit stalled past the end of an old reservation that an outage had touched. The overlap was charged twice, and `replaced_by` was missing.

**Cause.** The `Rerouter` works on a feed beside a stalled commit, and so also released the ended reservation that this commit replaces.

**Fix.** It releases ended reservations only while the feed has no open change, as `adc90eb` did. Their outage credit waits for that commit.

**Test.** `CreditTest.reservationThatEndsDuringAStalledReplacementIsReleasedAtTheTakeover`.
