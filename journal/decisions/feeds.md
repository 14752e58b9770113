# Feeds

## The problem

At `afa51d9` the origin knew only reservations with references to each other. `book`, `extend`, the console and the rerouter each worked out from
those references what belonged together, and they disagreed. An extended primary was rerouted onto its extended backup, extra time went to the old
studio, and `DELETE` succeeded while the reroute stayed booked. `382011c` gives the origin one record of the customer's intent and one planner.
docs/customer/feeds.md describes the result.

## Decisions

**A plain setup stores no feed.** Its feed is derived from the reservation. The row appears with the first change or outage, in the same log entry.

**Lists and labels are written, not computed on reading.** Computing `extensions`, `backups` and labels from the feed would have cost one lookup for
every row of a listing. The entry that changes a feed rewrites those of its booked reservations that differ instead.

**A leg has an ID, not only a role.** A reservation may have several backups, and a backup may have its own. With two roles, a revision would have
taken the second backup for a duplicate and released it.

**Clip, then stretch.** Shifting each reservation by a delay moves a half hour from the extension into the first reservation. The refund tiers then
keep it of the one, and it is bought again in the other. Clipping leaves kept time in a replacement of the reservation that paid for it.

**`extend_s` buys a separate reservation, and `end` stretches.** Stretching saves the setup fees, but needs one path for the whole interval and
can exceed a carrier's `max_duration_s`. The two forms keep what `extends` and `replaces` did.

**A kept price is a ratio.** The first idea was the old price per Mbps-second. With time-of-day rates, a customer could then book a cheap night with
a dear hour and clip to that hour at the average. The carrier now prices the whole old reservation at its present rates, and takes that rise off
the kept part. What remains: a stretched reservation has one price, so undoing the stretch keeps the average of the old and the new rate.

**The first reroute holds, and retries quote.** Quoting every time would store nothing, but the stored refusal is how a customer learns that
price is the obstacle. One transient and one lasting refusal are stored for each outage.

## What failed first

| Fault | Found by | Fixed in |
| --- | --- | --- |
| The extra time of an impaired primary took the backup's route, so the backup had to move and lost its price. | An acceptance test that had passed before, because the route is drawn at random | `a740924` |
| A backup of a backup shared links with the primary. The reroute that was to separate them avoided only the named leg, so it could take the same links, and was repeated. | Random simulation, seed 1891 | `48cdede` |
| Two extensions of a backup that lay outside the feed's interval bought the same time. | Random simulation, seed 1132 | `227f7ed` |
| A recovery returns confirmed reservations as committing. A replacement then did not release the old one, although its allocation was freed. | Random rollbacks, 11 seeds | `48cdede` |

The property test in `FeedTest` found none of these. It passed 1,500 seeds at `382011c`; it has no backups of backups, and no restores.

## Measurements

All ran once, on JVMs, on one machine with 32 cores that other work kept at a load average of 50 to 110. They show orders of magnitude only.

**Rerouting 5,000 feeds** (`scripts/bench-outage --domains 15 --rate 750 --preload 5000 outage outage`). The adaptive window of
outage-load.md depended on the setups' target round trip, which credit (credit.md) did not have. The window is now 64 feeds, or 16 while setups wait at the origin.
Other sizes were not measured.

| Commit | Load average | Last reroute, first and second outage | Last running feed | Kickoff p99 |
| --- | --- | --- | --- | --- |
| `afa51d9` | 90 | 5.1, 4.5 s | 4.1, 3.3 s | 211, 233 ms |
| `9cf586d` | 94 | 11.2, 5.6 s | 11.1, 5.6 s | 850, 293 ms |
| `c103639` | 52 | 4.1, 2.8 s | 2.8, 2.1 s | 155, 122 ms |

At `9cf586d` the running feeds finished last. A pass had already gone by their position when their notices arrived, and it went through all scheduled
feeds first. `c103639` has such a pass skip the scheduled feeds. How much of its total gain is the lower load is unknown.

**200,000 feeds with 4 KiB of labels each, and no other route** (`scripts/bench-feeds`, heaps of 512 MiB). No node stopped, and the only election was the
one after the kill. Each cell has the step's duration and a second customer's p99.

| Commit | Booking | Until all are `impaired` | 30 s after the leader's kill | Until all are `restored` |
| --- | --- | --- | --- | --- |
| `48cdede` | 310 s, 323 ms | 195 s, 7,344 ms | 239 ms | 156 s, 445 ms |
| `c103639` | 275 s, 293 ms | 94 s, 792 ms | 259 ms | 79 s, 382 ms |

In the first run every notice wrote the labels twice, in the reservation and in the feed, and one follower fell so far behind that it imported the
store. `9cf586d` stores them once. The load also differed between the runs. A notice still rewrites the whole reservation.

**The busiest border of the preset `medium`**, with 600 feeds. Of the 269 that crossed it, 170 stayed impaired under the default limit. After revisions
to `reroute_percent: 50`, none was left within 3.2 s.

## Feeds after a restore

A fault test on six machines, at `c103639` with 80,000 feeds, restored an origin from an old backup and found wrong answers. The only simulation test of
that case had waited for the repeated `COMMIT`s before it read the feed, and had retried revisions that no later one contradicted.

| Wrong answer | Cause | Fix |
| --- | --- | --- |
| 5 of 533 releases of a feed left a reservation booked, and a feed with a booked primary showed `released` | A recovered reservation joined its feed only after its repeated `COMMIT` | `2e5bc22`: it joins when it is adopted, and calls wait for it |
| Retries of confirmed revisions got 400, 409 or 422, and changed 15 feeds again | The rebuilt group did not know its parameters, so the retry was planned as new | `bda3389`: the receipt has a digest of the call, and the IDs that it releases |
| 69 retries got no outcome within 5 s | In the simulation, a member that a write-off had ended counted as "being recovered" for ever | `bda3389` |
| 32 of about 8,000 revisions had another `cost_micros` on retry | A `releasing` reservation lacked its replacement credits | `bda3389`: the origin computes them from the offers |

The receipt could have carried the whole revisions instead of a digest. But the receipts of a path must fit in 16 KiB, and each revision of a group can
have kilobytes of labels. So the retry supplies the labels and limits, and they apply only if the feed has not changed since. Storing the first
`cost_micros` would also have made it stable, but at the wrong value.

With those fixes, 48 of 300 random sequences of six revisions still came back with a wrong interval or backup, 3 of them in unreleased feeds. The legs return
from different neighbours, so an early release could be applied after a later revision. Release times have a resolution of one second and cannot order
them. Since `2f3eec7` the origin's release receipt has the feed's intent and its time, and all 300 pass. The test on six machines was not part of these measurements.

## Release, cost and events

[The independent check](../runs/independent-check.md) left three defects of feeds open. The random simulation had made no feed call at all. With races between
revisions, joining requests, terminations and `DELETE`, it showed each of them within 1,000 seeds. `8795fe7` fixes them.

**A released feed was booked again.** We suspected the feed's lock, but that held: `diverse_from` simply never asked whether the feed was released.

| Option | Verdict |
| --- | --- |
| Always 400 | `afa51d9` accepts a released reservation there, and avoiding the carrier that has just terminated one is a natural use. |
| Always start a new feed | A backup that loses the race with `DELETE` would stay booked and charged. |
| 400 after the release of the whole feed, and otherwise a new feed | Chosen. It costs one stored flag. |

The lock did have two holes. A change that was undecided in a backup has no operation until every neighbour has answered, and `DELETE` took that for an
unlocked feed; it now gets 503. And a feed showed `released` between the release of its last reservation and the confirmation of a decided extension; calls
about it now wait. The listing of feeds can still show that state.

**The cost of a revision changed.** It was computed from the old reservations' present credits. Waiting until those are final would let a dead carrier delay
the answer, so the origin now stores what the offers give: with the decision for a replacement, and with the start of the release otherwise. Both reach the
neighbours in receipts. The price is that the figure ignores a credit that a carrier raises later. A difference of whole prices came from revisions that
only release: no receipt named them, so the retry was a new revision, which also released a later backup. 204 of 1,000 random sequences of six revisions failed on that.
One case remains: a release that reached no neighbour before the origin lost its data is made again, with the credit of that later time.

**`restored` was missing.** The feed forgot its `impaired` event as soon as no booked reservation had an outage, even if it still had a gap. Two more causes
were new: nothing looked at a feed when its gap had passed, or when clocks that had jumped ahead came back (2 of 7,400 seeds after the first fix for clocks).

**`releasing` after a 201.** The simulation now needs evidence that the old path was unreachable: a border without a session, a pause of the origin, a
repeated signal, or a second since the commit. The first version let its mutation pass, because the start of the federation counted as a missing session. We also changed the product in
two places: after a failover a retry got 201 without waiting for the release, and the origin took its own slow log for a silent path. In `acceptance/` a path
counts as unreachable from a fault until it has confirmed a later request. On an overloaded machine every slow call starts that period again, so the check is
then no stricter than before.

## A gap beside a leg that changes its route

If the other leg changes its route during a gap that a revision closes, one reservation must avoid all those routes. The origin quotes that first. If it is refused for
another reason than `price`, or takes over 700 ms, the origin buys one reservation for each route of the other leg instead, each with its setup fees.
