# The rolling upgrade failed `check_charges`

**Found by** `acceptance.rolling_upgrade`, from adc90eb and from afa51d9.

**Symptom.** Some domains credited their setup fee for a reservation whose origin listed no disruption.

**Cause.** All six traced reservations had a disruption that raced with their release or replacement.

- In four, a carrier had terminated the reservation and credited it at once, as afa51d9 does. The origin then confirmed a replacement.
- In two, an upgraded carrier added its own outage to the `RELEASE` ([money-5](money-5-overtaken-notice.md)). An origin on adc90eb takes the credits from `RELEASED`, but not the disruptions.

The origin's document had each domain's credit. So each release followed its own rule, and the test was wrong: it derives the credit from the origin's disruptions, which
determine it only if the whole path is upgraded. The checkers of the earlier releases accepted either amount.

**Options.** No listing shows the order in which a domain saw the two signals, so a checker could only accept both amounts again.

**Fix.** The checker is unchanged, and the workload is split. The two orders differ only by the setup fee. `RacingDisruptionUpgradeTest` keeps the races, without setup fees. `RollingUpgradeTest` keeps the
fees, and its operators disrupt reservations that no client changes. The fee of a raced reservation beside an earlier release is no longer checked.

**Limits.** `scripts/check-upgrade` runs both. It is no stage of CI: with two clusters at a time on a busy machine it took 22 minutes, and one test failed for a cause in `open-leads.md`.
