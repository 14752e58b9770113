# recovery-55: a restore dropped the disruptions that a pending release had collected

**Found by** a model's [check of the promises](../../runs/promise-check-of-0.5.0.md), in two reservations of one run. A simulated scenario reproduced it.

**Symptom.** A release overtook a termination, and the customer got `terminated` with the full credit. After the origin's rollback the event was `released`, and the reservation had
no termination and no reason. An outage also lost the end that its withdrawal had set. No credit changed.

**Cause.** The origin's own receipt precedes the answer, so a recovery merges the neighbour's disruptions into it. `RecordImporter` ignored that list if the backup already had the release.

**Fix.** The origin takes the recovered list, and adds what only the backup has.

**Test.** `CreditTest.restoreOfAPendingReleaseKeepsTheDisruptionsThatItHasCollected`.
