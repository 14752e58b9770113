# dead-5: a healthy neighbour was written off

**Found by** a model tester of the operator's tools.

**Symptom.** A write-off that arrived during the domain's own leader transfer got 200.

**Cause.** A new leader has no sessions yet, which counted as a neighbour that is down.

**Options.** The 300 ms of signalling are too short for a step that cannot be undone.

**Fix.** The call waits until the leader has had no session for 2 s, and gets 409 if it then has one.

**Cost and limits.** A write-off takes up to 2 s longer. The helpers of `DeadCarrierTest` and `DisruptionTest` wait for that.

**Test.** `WriteOffTest.newLeaderRejectsWriteOffOfLiveNeighbour`.
