# recovery-54: a rollback undid an answered revocation unnoticed

**Found by** an intermittent failure of `LostConfigurationTest` in `acceptance/test_restart_evidence.py`, on a loaded machine.

**Symptom.** The node was killed just after it had answered a revocation, and its disk was rolled back. It recovered without `configuration_lost`, and resumed by itself with the revoked token.

**Cause.** A configuration change was answered once it was durable. Its position was sent afterwards, once and without an acknowledgement, and the witness still had the previous one.

**Fix.** The answer to every change waits until a write quorum of the witnesses has stored the position. As with deposits, it does not wait for a witness that is disconnected or stalled.

**Test.** `WitnessRestartTest.rollbackOfAnAnsweredChangeIsDetected`.

**witness-10.** The random workload changes capacities and terms, so the wait altered its histories, and two of the gate's seeds failed. For a while only revocations waited, and other changes kept the bug under this ID.
Neither failure was caused by the wait: see [dead-24](../dead/dead-24-release-kept-by-a-later-domain.md) and [load-7](../load/load-7-retries-in-phase.md). An outage waits for its deposit instead.
