# dead-10: the customer's credit differed from a surviving ledger

**Found by** a model tester of write-offs.

**Symptom.** The credit lacked a setup fee, included delivered time, or had no ledger entry.

**Cause.** A presumed release ignored the write-off, a recovered commit was dated back, and an ended reservation was skipped.

**Options.** Exact agreement is impossible for a running feed: the two sides write off at different times, and no signal passes between them. For the same
reason neither knows whether a `RELEASE` has crossed the dead carrier.

**Fix.** Both sides credit a pending release as a termination. Only the origin dates a commit back. A write-off covers what has ended since the session did.

The leader logs that time after 2 s, so a later one covers it too (`CreditTest.writeOffAfterAFailoverCreditsWhatEndedDuringTheAbsence`).

**Cost and limits.** Two records for each absence. One that begins during a failover or precedes a restore counts from the present leadership.

**What stays open.** For a running feed on a, b, c with b dead, take two runs that differ only in when c writes b off. a receives the same signals in both, so it states the same credit for c. The ledger of c could be equal in
both only if it ignored its write-off. The only times that both sides know are those of the reservation: its start makes delivered time free, and its end charges undelivered time. The loss of the session is no such time, since a partition
can cut the two sides at different moments.

With another route from a to c, each of them must still credit when the other is down or cut off, and the same two runs apply. So the proof covers every run in which no signal can pass between the two sides before both have credited.
It does not cover a run in which another route works. Using one needs signals that leave the reservation's path, and keys between carriers that are no neighbours, so that a third carrier cannot date a credit. Neither exists, and that was not built.

**Test.** `WriteOffTest.customerGetsTheCreditsOfTheCarriersBeyond`, `writeOffAfterARestoreKeepsTheDeliveredTime` and
`writeOffCreditsAReservationThatEndedDuringTheAbsence`.

**Ended by** [presumed credits and adjustments](../../decisions/presumed-credits.md), which drop the assumption of one immutable credit. The proof stands for as long as the carrier is away. `AdjustmentTest` replaces the expected failure.
