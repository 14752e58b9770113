# money-29: a neighbour can claim a takeover that nobody can verify (a proved limit)

**Found by** a model reviewer of the third fix of [money-12](money-12-delayed-commit.md).

**Symptom.** A `RELEASE` that names a replacement on another path gets the tiers' refund back to the claimed arrival, also for delivered time. `reconcile` reports a `claimed_disruption`.

**Cause.** The domains behind the last one that both paths share have no record of the replacement.

**Proof.** Take a run in which the replacement's commit is delayed for some time, and one in which the upstream neighbour invents it after that time. Every signal on the old path comes from that neighbour, so
these domains see the same in both. They must refund in the first, or a second is charged twice. Any bound on the claim is a bound on the delay of a commit, which has none. A signature of the origin would not help, because the origin gains from the claim.

**Test.** `CreditTest.claimedReplacementOnAnotherPathBackdatesARefundAndIsMarked`.

**Promises.** It breaks M7, by which a domain uses no release time that is over 60 s from its clock, and so `guarantees.md` states it as a limit. For a true replacement the same exception is deliberate:
M7 would charge the delay twice, against B12 and M9. W11 already lets a neighbour invent a disruption, which credits more.
