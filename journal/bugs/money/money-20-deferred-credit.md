# money-20: a stale copy of an outage credited delivered time

**Found by** a model tester of the fix of money-6.

**Symptom.** The last domain missed the end of an outage. A later termination beside a silent origin credited all time since.

**Cause.** The copy of a notice has no answer, so it is not repeated.

**Options.** An answered copy would never end toward an earlier release or a dead carrier. Deferring only where a copy exists would still miss a lost first copy (money-6), and a later 410 (dead-9).

**Fix.** A termination without the origin only frees. Its `RELEASE` has `credit_deferred`, and the credits wait for the origin's `RELEASE`, its answer, or a write-off of the upstream neighbour.
The last domain seals a receipt of the freed allocation. If a write-off has skipped the reservation, the termination's notice ends it. A model tester found the need for both.

**Cost and limits.** Those credits are pending while the origin is away, and keep the border's last link from being removed. `pending_credit` exempts them. A write-off still uses the copies, since the origin is gone. Carriers from one on an earlier release on credit at once.

**Test.** `CreditTest.terminationWithoutTheOriginNeedsNoCopyOfAnOutage` and `restoredLastDomainKeepsADeferredCreditPending`.

**Changed checks.** `WriteOffTest.evictedTerminationsReachTheNextCarrier` counted credits while the origins were away. It now requires free links then, and the same credits after their return.
`FederationModel` allows a `RELEASED` with `credit_deferred` before the credit. `compute_credit_micros` in `acceptance/promises.py` accepts one amount instead of two.

**Changed test.** `StatementPeriodIT` waited for the credit while the origin was paused. It now waits for the freed allocation, and also asserts that the two ledgers date the credit differently.
