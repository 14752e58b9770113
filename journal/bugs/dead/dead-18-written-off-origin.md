# dead-18: a group with 410 stayed charged

**Found by** a model tester of recorded histories.

**Symptom.** Its carriers had written the origin off, and kept the price of the time until then.

**Cause.** The fix of dead-16 ended every group with 410, but a carrier that writes the origin off cannot tell a confirmed request from a pending one.

**Options.** A second credit would break the rule of one credit for each release. If the origin paid the difference, its credit would exceed its charge, which the audit rejects. Crediting all delivered time would make every confirmed feed free.

**Fix.** A group that releases nothing may be confirmed, like a single request.

**Second fix.** For every other request with 410, the origin credits the difference after all, so the customer pays nothing. The tester's script passed with that.

A model tester of the core showed the same beyond a dead transit carrier, for any request. There the origin already presumes the full credit.

**Third fix.** No origin confirms without the `COMMITTED` of every domain. So a leader remembers each commit that it has appended and not acknowledged, and withholds the first acknowledgement while it has no session.
Its write-off of the upstream neighbour marks such an attempt as unconfirmed, and it and all later domains credit in full. That costs one set entry for each commit in flight.
The script with the dead transit carrier passes with it.

**What stays open.** A carrier that has sent `COMMITTED` keeps the price of the time until its write-off. The audit is unchanged, and so reports it and the origin.

*Proof.* Take two runs in which its upstream neighbour dies right after that signal has left: in one the signal arrives and the request is confirmed, in the other it does not and the request gets 410. The carrier sees the same in both,
and must write its one credit without waiting for that neighbour. Delivered time is owed in the first run and free in the second. A signal that announces the confirmation only moves the doubt to that signal.
The proof assumes one credit for each release (promise 4), and that signals follow the reservation's path.

The proof does not cover a carrier whose leader has changed since the commit. The new leader cannot tell whether its predecessor has acknowledged. Logging each acknowledgement first would add a replication round for every domain to each setup.
Logging only the withheld ones is unsound: a restore, or a leader of an earlier release, keeps the mark of a commit that was acknowledged later, and a delivered feed would be free.

**Test.** `CreditTest.groupOfAWrittenOffOriginIsConfirmedUnlessItReplaces`, `originCreditsWhatCarriersKeepOfAWrittenOffGroup`, `WriteOffTest.commitThatWasNeverAcknowledgedIsCreditedInFull` and
`commitThatWasAcknowledgedInALaterSessionKeepsTheDeliveredTime`. `known-bugs/core/written_off_origin_group_stays_charged.py` shows the open case.

**Ended by** [presumed credits and adjustments](../../decisions/presumed-credits.md), which drop the assumption of one immutable credit. The proof stands for as long as the carrier is away. `AdjustmentTest` replaces the expected failure.
