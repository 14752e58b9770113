# recovery-37: a revoked token read the events of a restored domain

**Found by** a model tester of the operator's tools.

**Symptom.** Until a neighbour had shown the lost revocation, `GET /v1/events` answered 200, and an open poll then returned recovered events.

**Cause.** It was the only customer call that checked `configuration_lost` but not the phase of the recovery.

**Fix.** It gets 503 until the scans have ended, like the others. No poll can therefore be open when a neighbour shows the loss.

**Cost.** Customers read no events during a scan. The operator's feed is unchanged.

**Test.** `RestartEvidenceTest.restoredDomainGivesNoCustomerEventsBeforeItsScans`.
