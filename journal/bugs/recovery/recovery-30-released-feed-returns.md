# recovery-30: a released feed was scheduled again after a restore

**Found by** a model tester of the operator's tools, in a random differential run.

**Symptom.** A feed starts across a border that the backup lacks, is moved, and is released. After the restore and the repeated `add-link` it is `scheduled` and `impaired`, and a revision buys it again.

**Cause.** The replacement was applied without its predecessor, since no known neighbour had that. The predecessor returned last, which cleared `released`, and the release of a replaced reservation does not set it.

**Fix.** The domain now [waits for the lost border](recovery-29-lost-border.md). For the order that a forced resume still permits, `FeedEditor.addRelease` keeps the flag while nothing is booked.

**Changed script.** The tester's script waits for `awaiting_resume` before it repeats `add-link`. It passes if it waits for `recovering`.

**Test.** `DepositTest.feedStaysReleasedAlthoughItsReplacedReservationReturnsLast`.
