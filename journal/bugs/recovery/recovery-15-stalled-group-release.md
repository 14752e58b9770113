# recovery-15: a restore undid a release of a confirmed group

**Found by** a model tester of the core.

**Symptom.** A group released two feeds with 201 while a carrier was down. After a restore one was booked again. The retry of a revision showed another cost (recovery-18).

**Cause.** The 201 does not wait for a stalled `RELEASE`, and only that signal carried the release and its time.

**Fix.** The [deposit](recovery-16-deposits.md) of the confirmation has each `RELEASING` row. The recovery stores it again, with its time and credits, and the origin repeats the signal.

**Option not taken.** Waiting for the `RELEASE` would let a dead carrier delay the whole group.

**Test.** `DepositTest.groupKeepsAReleaseThatReachedNoCarrier` and `acceptance/test_deposits.py`.
