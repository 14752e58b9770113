# money-25: reconcile blamed a healthy neighbour

**Found by** a model tester of operations.

**Symptom.** `pending_credit` named a downstream carrier that had never been sent the release.

**Cause.** The credit of a superseded reservation waits for upstream, but every pending credit counted against downstream.

**Options.** A finding against upstream would blame a carrier that may only be waiting too.

**Fix.** That credit is deferred as in [money-20](money-20-deferred-credit.md), and deferred credits give no finding.

**Cost and limits.** No finding reports a long deferral.

**Test.** `CreditTest.creditOfASupersededReservationIsNotOwedByTheDownstreamNeighbour` checks the record. The finding itself has no test, and the script of 11 minutes was not run.
