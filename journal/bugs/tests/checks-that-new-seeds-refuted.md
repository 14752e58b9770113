# Checks that new seeds refuted

Each check required more than the product promises. [dead-24](../dead/dead-24-release-kept-by-a-later-domain.md) is another.

| Seed | History | The check now |
| --- | --- | --- |
| 300959 of `abstractBackendKeepsFeedInvariants` | With 20% loss, the `RELEASE` of a replaced reservation had no answer for 10 s. A retry of the replacement got 201 beside `releasing`, as promised for a silent path. The checker inferred silence from a repetition in the last 4 s, but the markers were lost too, which delays the repetition by their round trip. | Also counts the path as silent from the repetition of that very `RELEASE` until its answer. An injected fault on the path is still required. |
| 300246 of `keepsPromisesWhileWitnessesChange` | The only witness of an origin failed over. The origin committed a group without waiting for the deposit of its local member, and lost all disks 11 ms later. No copy of that member existed, which is a stated limit of the guarantees. | Excuses only a local member whose sibling got its first `COMMIT` without a witness session, if the origin then loses all disks before the witnesses have caught up or the whole group is confirmed with one. In seed 299 the retry of such a member is refused, because what it replaces has been released since, so the group stays partial. |
| 601492 of `abstractBackendKeepsFeedInvariants` | A revision arrived while the origin's clocks were a day ahead, and was held after their correction. The origin bounds the time of the takeover by its clock, and so kept the old rate. `PriceChecker` took the arrival, at which the old reservation had ended. | Takes the time of the hold if the arrival is over 60 s ahead of both that and the true time. |
| 601595 of `abstractBackendFinishesAroundADeadCarrier` | A reroute replaced a confirmed reservation just before the check, which found that one `releasing`. | Gives what a reroute of the last second has replaced one more second, as `healAndCheckProgress` does. |
| 1992 of `abstractBackendKeepsFeedInvariants` | A replacement covered the end of an extension and was terminated, so the extension's reservation alone carried that main time. A `replaces` of the extension rightly kept it. `FeedChecker` read the stored row, which omits main time that fills the interval, and expected a shorter reservation. | Adds the omitted time. It still requires one exact interval. |
