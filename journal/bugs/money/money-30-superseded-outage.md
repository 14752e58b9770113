# money-30: a feed that was moved off a crashed carrier lost an outage's credit

**Found by** a model tester of the core. It is a twin of [money-5](money-5-overtaken-notice.md).

**Symptom.** The owner withdrew an outage whose notice could not pass the crashed carrier. When that returned, no domain credited it.

**Cause.** `SUPERSEDE` freed the allocation without the domain's own outages. That ended the notice, and the withdrawal then removed the outage before the `RELEASE` arrived.

**Options.** Keeping the outage until every pending credit is written would need another scan for each withdrawal.

**Fix.** Every way of freeing an allocation collects the outages with the same function.

**Test.** `CreditTest.supersededReservationKeepsAnOutageThatIsWithdrawnBeforeItsRelease`.
