# dead-13: a termination never ended, or never reached the next carrier

**Found by** a model tester of recorded histories.

**Symptom.** It kept getting 202 after the write-off, or left allocations downstream.

**Cause.** Only the origin answered a notice. An evicted release was not started again beside its stalled notice.

**Options.** Completing the writing domain's own row would hide the termination from a returning origin.

**Fix.** A domain that has written off its upstream neighbour answers once it has credited. The sweep restarts the release of a stalled notice.

**Cost and limits.** None.

**Test.** `WriteOffTest.terminationEndsOnceTheDeadCarrierIsWrittenOff` and `evictedTerminationsReachTheNextCarrier`.
