# dead-3: a write-off outlived the reconnection

**Found by** a model tester of write-offs.

**Symptom.** A neighbour that connected during its write-off counted as written off at its next restart, and missed releases.

**Cause.** `onNeighbourConnected` cleared only a complete order.

**Options.** Checking the session at the completion misses a neighbour that has left again.

**Fix.** The reconnection is logged in the order. From then on no release is presumed.

**Cost and limits.** None.

**Test.** `WriteOffTest.resumedWriteOffCoversNoLaterFeedAndNoLaterRelease`.
