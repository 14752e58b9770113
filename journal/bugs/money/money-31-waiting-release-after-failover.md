# money-31: a failover downstream cut the refunds of waiting releases

**Found by** a model tester's [run on real processes](../../runs/markers-and-adjustments.md).

**Symptom.** 500 releases waited in the origin's window for 153 s, and the transit domain's leader was killed after 65 s. The two later domains dated 288 of them at the signal's arrival
instead of the call. Each customer's refund fell by up to 2.8%, and `reconcile` reported 288 late releases. Across a refund tier, the loss would be that tier.

**Cause.** The origin announced every 10 s that releases wait, and each later leader counted in memory how long it had heard that. A new leader began at 0, while the releases were already older than 60 s, so it never caught up.

**Options.** Logging the count leaves a gap until the next announcement reaches a new leader, and another after a failover of the origin. The count also protected nothing: a dishonest neighbour could announce all the time.

**Fix.** `RELEASE` has `release_wait_s`, which each domain stores and relays. A release that is queued gets the maximum of 600 s, so that sending it needs no further record. One that a replacement or a group carries out gets
the time since that request's arrival. The announcements, their timer and both tables are gone.

**Test.** `AdmissionTest.waitingReleaseKeepsTheTimeOfItsCallInEveryDomain`, with a failover in each domain. `acceptsEarlierTimeOnlyWithinTheStatedWait` replaces the test of announcements, with the same bounds.
Three tests of a [late takeover](money-12-delayed-commit.md) in `CreditTest` delayed a commit by 70 s, after which every domain now takes the replacement's time. They delay it by 700 s, and assert the same.
A review found that `attestedCreditIsRecoveredFromDownstream` had kept its 70 s, and so passed without any attestation. It now asserts that the release was late.
