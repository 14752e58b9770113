# dead-19: a write-off during a release credits more than the carriers beyond (open)

**Found by** a model tester of the core. It is a regression of the fix of [dead-10](dead-10-credits-beyond.md).

**Symptom.** On a, b, c, carrier b died after it had relayed `RELEASE`. The customer was credited the whole price of c, whose ledger had the credit of its tiers.

**Cause.** a presumes that c credits a pending release as a termination, which is right only if c has not received it.

**Why it stays open.** Take three runs in which both neighbours write b off: without a release, with one that b has not relayed, and with one that it has. c cannot tell the first two apart, and owes the credit of a termination in the first.
a cannot tell the last two apart. So c would have to credit the third as a termination too, but it cannot tell that from a release whose answer has reached a. A further acknowledgement only moves the doubt to the last signal.

**Options.** The rule of `adc90eb` is right for this run, but wrong for every release between the death and the write-off, which is a far longer time. Presuming the tiers if `RELEASE` left on a live session would be wrong for a carrier that hangs.

**Test.** `known-bugs/core/write_off_during_release_differs.py`.
