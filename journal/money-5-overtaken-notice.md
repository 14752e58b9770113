# money-5: a release that overtook a notice lost its credit

**Found by** a model tester of feeds.

**Symptom.** An outage was not credited, and a termination not shown.

**Cause.** Each domain fixed its credit from what the origin knew.

**Options.** Waiting for notices before a release has no bound.

**Fix.** Each domain adds its own earlier outages and its termination to `RELEASE`. `RELEASED` and the recovery return the set, and every domain credits from
it.

**Cost and limits.** `RELEASED` is larger. An outage that only the release brings has no `impaired` event, which the simulation now accepts.

**Test.** `CreditTest.releaseCollectsTheOutageWhoseNoticeItOvertakes` and `releaseCollectsTheTerminationWhoseNoticeItOvertakes`.

**Changed checks.** `DisruptionChecker` requires `impaired` only for an outage that the origin recorded before the release, because a released reservation cannot become impaired.
`DomainModel` lets a credited attempt record gain disruptions, because the upstream domains recover their credits from them. Its times and amounts must still not change.

**Replaced check.** `check_events` in `acceptance/disruption_promises.py` required an `impaired` event for every reservation whose document has an outage. A released reservation can now
get its outage from the answer to the release, when nothing is left to impair, so `ChangeFaultTest` failed. The check still requires the event for every unreleased reservation with an outage, every one
that a client saw impaired, and every one that the origin tried to reroute, and forbids it without an outage. It no longer notices a missing event of any other released reservation.
