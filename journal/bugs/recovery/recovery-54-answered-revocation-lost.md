# recovery-54: a rollback undid an answered revocation unnoticed

**Found by** an intermittent failure of `LostConfigurationTest` in `acceptance/test_restart_evidence.py`, on a loaded machine.

**Symptom.** The node was killed just after it had answered a revocation, and its disk was rolled back. It recovered without `configuration_lost`, and resumed by itself with the revoked token.

**Cause.** A configuration change was answered once it was durable. Its position was sent afterwards, once and without an acknowledgement, and the witness still had the previous one.

**Fix.** The answer waits until a write quorum of the witnesses has stored the position. As with deposits, it does not wait for a witness that is disconnected or stalled.

**Test.** `WitnessRestartTest.rollbackOfAnAnsweredRevocationIsDetected`.
