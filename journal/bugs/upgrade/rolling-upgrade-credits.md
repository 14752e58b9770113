# The rolling upgrade failed `check_charges`

**Found by** `acceptance.rolling_upgrade`, from adc90eb and from afa51d9.

**Symptom.** Some domains credited their setup fee for a reservation whose origin listed no disruption.

**Cause.** All six traced reservations had a disruption that raced with their release or replacement.

- In four, a carrier had terminated the reservation and credited it at once, as afa51d9 does. The origin then confirmed a replacement.
- In two, an upgraded carrier added its own outage to the `RELEASE` ([money-5](../money/money-5-overtaken-notice.md)). An origin on adc90eb takes the credits from `RELEASED`, but not the disruptions.

The origin's document had each domain's credit. So each release followed its own rule, and the test was wrong: it derives the credit from the origin's disruptions, which
determine it only if the whole path is upgraded. The checkers of the earlier releases accepted either amount.

**Options.** No listing shows the order in which a domain saw the two signals, so a checker could only accept both amounts again.

**Fix.** The checker is unchanged, and the workload is split. The two orders differ only by the setup fee. `RacingDisruptionUpgradeTest` keeps the races, without setup fees. `RollingUpgradeTest` keeps the
fees, and its operators disrupt reservations that no client changes. A [review](../../runs/review-of-changed-tests.md) gave the racing class its fees again, and it accepts either amount after a race.

## "impaired, but no reroute was refused"

**Symptom.** `RacingDisruptionUpgradeTest.test_old_follower_of_a_new_leader_stops_until_it_is_upgraded` failed with that message in 1 of 9 runs from afa51d9.

**Cause.** The run kept no record, so the cause is inferred from the one that reproduces. An origin on afa51d9 does not reroute while an access link is out, and does not look again when that outage is
withdrawn. An outage of the destination's access link, one of a link of the path, and the withdrawal of the first gave the same message on real nodes of afa51d9. After their upgrade the check passed. Only this
class withdraws outages, and only this test left origins on the earlier release.

**Fix.** In that class the test now ends by upgrading the other three carriers under load. The check is unchanged, and `RollingUpgradeTest` still ends with mixed releases.
