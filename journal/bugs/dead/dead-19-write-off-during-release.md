# dead-19: a write-off during a release credits more than the carriers beyond

**Found by** a model tester of the core. It is a regression of the fix of [dead-10](dead-10-credits-beyond.md).

**Symptom.** On a, b, c, carrier b died after it had relayed `RELEASE`. The customer was credited the whole price of c, whose ledger had the credit of its tiers.

**Cause.** a presumes that c credits a pending release as a termination, which is right only if c has not received it.

**Options.** The rule of `adc90eb` is right for this run, but wrong for every release between the death and the write-off, which is a far longer time. Presuming the tiers if `RELEASE` left on a live session would be wrong for a carrier that hangs.

**Fix.** Once c has recorded a plain release whose answer it must wait for, it reports that to b, which relays it to a. a logs it, and its write-off then presumes the tiers. c dates its own write-off of such a release at the reservation's end. That changes no credit, but makes a later domain keep the release time, and report the claim if it is over 60 s old.
The first version omitted the write-off, and the simulation showed a later domain that took its own time (seed 1982).
The doubt thus lasts for one round trip between b and c, however long the later carriers take. The tester's script passes with that.

**Cost and limits.** Two signals and one log record for each domain after the third of a path. If a second carrier beyond c is written off during the same release, c credits a termination while a has presumed the tiers; before, both credited a termination.

**What stays open.** b dies after it has relayed `RELEASE`, and before it has relayed the report or the answer.

*Proof.* Take three runs in which both neighbours write b off: without a release, with one that b has not relayed, and with one that it has. c cannot tell the first two apart, and owes the credit of a termination in the first.
a cannot tell the last two apart. So c would have to credit the third as a termination too, but it cannot tell that from a release whose report has reached a. A further acknowledgement only moves the doubt to the last signal.
The proof assumes that signals follow the reservation's path.

It does not cover the longer doubt about a replaced reservation. Its credits depend on the offers of the replacement, which a domain that is only on the old path does not have, so a report of c alone would not let a presume them.
Nor does it cover a carrier beyond that has taken its own time before the write-off, because the release reached it over 60 s late.

**Test.** `WriteOffTest.releaseThatHasCrossedTheDeadCarrierIsCreditedByTheTiers`, `releaseThatHasCrossedTheDeadCarrierKeepsItsTime` and `WriteOffDuringReleaseTest` in `acceptance/`. `known-bugs/core/write_off_during_release_differs.py` now pauses c instead of d, and so shows the open case.

**Ended by** [presumed credits and adjustments](../../decisions/presumed-credits.md), which drop the assumption of one immutable credit. The proof stands for as long as the carrier is away. `AdjustmentTest` replaces the expected failure.
