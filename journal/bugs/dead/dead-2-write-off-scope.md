# dead-2: a write-off terminated later feeds

**Found by** a model tester of write-offs.

**Symptom.** A feed that was booked after the neighbour had returned was terminated by the running write-off, or by one that a restore had resumed.

**Cause.** `WriteOff` swept the live attempt records without a bound.

**Options.** Cancelling at the reconnection leaves an arbitrary half terminated, and does not help a restored domain whose neighbour is down again. Wall clocks
are no safe bound.

**Fix.** The order stores the last hold seq, and covers only holds up to it. A recovered record gets a later seq. An unfinished order of format version 3 is
bounded by the seq at the start of the leadership.

**Cost and limits.** None.

**Test.** `WriteOffTest.resumedWriteOffCoversNoLaterFeedAndNoLaterRelease`.
