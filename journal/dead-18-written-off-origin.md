# dead-18: a group with 410 stayed charged (partly fixed)

**Found by** a model tester of recorded histories.

**Symptom.** Its carriers had written the origin off, and kept the price of the time until then.

**Cause.** The fix of dead-16 ended every group with 410, but a carrier that writes the origin off cannot tell a confirmed request from a pending one.

**Options.** A second credit would break the rule of one credit for each release. If the origin paid the difference, its credit would exceed its charge, which the audit rejects. Crediting all delivered time would make every confirmed feed free.

**Fix.** A group that releases nothing may be confirmed, like a single request.

**Cost and limits.** It stays open if the group replaces or releases something, or if a write-off has aborted one of its holds. The tester's script still fails.

**Test.** `CreditTest.groupOfAWrittenOffOriginIsConfirmedUnlessItReplaces`.
