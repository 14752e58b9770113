# money-5: a release that overtook a notice lost its credit

**Found by** a model tester of feeds.

**Symptom.** An outage was not credited, and a termination not shown.

**Cause.** Each domain fixed its credit from what the origin knew.

**Options.** Waiting for notices before a release has no bound.

**Fix.** Each domain adds its own earlier outages and its termination to `RELEASE`. `RELEASED` and the recovery return the set, and every domain credits from
it.

**Cost and limits.** `RELEASED` is larger. An outage that only the release brings gets its `impaired` event with the answer, which can follow `replaced`.

**Test.** `CreditTest.releaseCollectsTheOutageWhoseNoticeItOvertakes` and `releaseCollectsTheTerminationWhoseNoticeItOvertakes`.

**Checks.** The first fix omitted that event, and loosened `check_events` and `DisruptionChecker`. Both require it again. `DomainModel` lets a credited record gain disruptions, and compares those that it had.
