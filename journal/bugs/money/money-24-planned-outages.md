# money-24: 64 planned outages hid a present one

**Found by** a model tester of recorded histories.

**Symptom.** The reservation got neither the outage nor its event.

**Cause.** A full list took a notice only once two outages had ended.

**Options.** Merging planned outages would credit the time between them, and lose their withdrawals.

**Fix.** Four further elements are kept for outages that have begun.

**Cost and limits.** A 65th planned outage is shown only from its start.

**Test.** `CreditTest.plannedOutagesHideNoPresentOne`.
