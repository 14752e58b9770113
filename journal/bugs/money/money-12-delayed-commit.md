# money-12: a delayed commit was charged twice

**Found by** a model tester of the core.

**Symptom.** Two carriers charged the 70 s of the delay in both reservations.

**Cause.** They replaced a release time that was over 60 s old with their own.

**Options.** Accepting it only where the replacement is committed leaves the carriers that are only on the old path.

**Fix.** A `RELEASE` that names a replacement keeps its time, back to the arrival of the old reservation.

**Second fix.** That let a neighbour date a refund back. [money-21](money-21-verified-takeover.md) has the present rule.

**Third fix.** The carriers behind the last one that both paths share still charged the delay. They see the same signals whether the replacement exists or not, so no check can tell. Announcing the
takeover within 60 s would not help: a dishonest neighbour could announce one for every feed. But it can already claim an outage, which credits more. So they accept the claim on the same terms, with a `claimed_disruption`
finding. A new type of finding would make earlier releases reject the list.

**Cost and limits.** A false claim of that kind is reported instead of refused. As before, what the replacement does not keep is refunded from the later time. A carrier that has terminated the reservation first accepts no claim.

**Test.** `CreditTest.delayedCommitChargesNoSecondTwice`, which has refund tiers again, `claimedTakeoverIsRecovered` and `ReconcilerTest.claimedTakeoverIsAFinding`. `falseReplacementBackdatesNoRefund` is unchanged.
On real processes, `RestartedOriginTest.test_takeover_that_arrives_late_charges_no_second_twice` gets the same signals from an origin whose clock is 100 s behind. The false claim is [money-29](money-29-claimed-takeover.md).
