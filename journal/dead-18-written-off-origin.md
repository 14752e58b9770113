# dead-18: a group with 410 stayed charged (partly fixed)

**Found by** a model tester of recorded histories.

**Symptom.** Its carriers had written the origin off, and kept the price of the time until then.

**Cause.** The fix of dead-16 ended every group with 410, but a carrier that writes the origin off cannot tell a confirmed request from a pending one.

**Options.** A second credit would break the rule of one credit for each release. If the origin paid the difference, its credit would exceed its charge, which the audit rejects. Crediting all delivered time would make every confirmed feed free.

**Fix.** A group that releases nothing may be confirmed, like a single request.

**Second fix.** For every other request with 410, the origin credits the difference after all, so the customer pays nothing. The tester's script passed with that.

**What stays open.** The carriers still keep that price, now from the origin. The audit is unchanged, and so reports them and the origin. The script now requires the full credit of each carrier.
That needs a second credit, or a durable confirmation of each group member in every domain, after which a lost confirmation would make a delivered feed free.

A model tester of the core showed the same beyond a dead transit carrier, for any request. There the origin already presumes the full credit.

**Test.** `CreditTest.groupOfAWrittenOffOriginIsConfirmedUnlessItReplaces` and `originCreditsWhatCarriersKeepOfAWrittenOffGroup`.
