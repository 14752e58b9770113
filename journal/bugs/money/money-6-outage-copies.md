# money-6: a termination without the origin lost an outage's credit

**Found by** a model tester of feeds.

**Symptom.** The terminating carrier and those beyond kept the price of the outage.

**Cause.** Only the origin stored a reservation's outages.

**Options.** Deferring the credit is exact, but leaves none for as long as the origin is down. A copy that needs an answer would never end toward an earlier
release.

**Fix.** The owner sends a copy of each notice to the last domain, which adds its copies to such a release.

**Second fix.** A copy can be lost, so since [money-20](money-20-deferred-credit.md) the credit waits for the origin. Only a write-off uses the copies.

**Test.** `CreditTest.terminationWithoutTheOriginCreditsAnEndedOutage`.
