# Check of the promises of 0.5.0

A model that wrote none of the product listed what the requirements and the manual promise, recorded mixed calls under faults, and checked the record against each promise.
The load and the checker extend those of the previous release, use no code of the product or its tests, and are not in this repository. The [first such check](independent-check.md) explains the method.

No run overbooked a link, charged twice or kept a hold for over 10 s. Only [one run](#a-whole-path-loses-its-data), in which every domain of a path lost its data at once, lost confirmed reservations and changed the outcome of retries. Three lesser faults appeared, all after restores, and are fixed.

## Load

Six carriers run on 20 nodes, with ten links that have delays and four risk groups; one link has no delay. 36 clients of two customers book, extend, replace, protect, revise, group, quote, list, retry and release.
They also send duplicates, and close connections early. Nearly half of the new requests have route options. Three operators declare outages of links and risk groups, terminate, and change capacities and terms.
30% of one customer's calls use a gateway, which is killed every 8 to 25 s. Its webhook receiver fails one delivery in 500.

The faults are kills, pauses, partitions in one or both directions, and lost, old, slow and full disks; restores and rollbacks; write-offs of a carrier or a border, with and without a return;
preferred leaders, pinned witnesses, added and removed nodes with a killed leader; and bursts of 100 setups against a window of 1 to 4.

## Promises and what covers them

| Promise | Check on the record |
| --- | --- |
| Capacity is never exceeded | Sampled loads, the sum of the `allocated` events, and the calendars against the allocations |
| A confirmation is durable everywhere | Each domain's polled ledger has the charge before the 201, and no outcome or ledger row that was seen changes |
| Holds end within 10 s | Sampled holds against the end of the last fault |
| One charge in each domain, and no drift | Final ledgers against the hops and across each border; `audit` and `reconcile` |
| A retry has the original outcome | Every `PUT` is repeated at the end, and many during faults |
| Reads are linearizable, and listings complete | Each read against all earlier answers |
| A refusal is true, and contention refuses nothing that fits | No route certainly had capacity within the limits |
| Prices, refunds and disruption credits | Computed again from the tariffs and tiers |
| Groups, replacements, revisions, health, reroutes, terminations, events | Feeds before and after each call, and the event feeds against the reservations |
| A restore or rollback loses nothing | All of the above across it. A separate load repeats answers that cross no border. |

The promises that are new in 0.5.0:

| ID | Promise | Check on the record |
| --- | --- | --- |
| N1 | `delay_us` is the sum of the links' delays | Against the topology |
| N2, N3 | A request, a quote and every later purchase of the feed obey the route options | Against the topology, reroutes included |
| N4, N5 | A path that misses a limit is left behind, and the other legs are within `max_delay_difference_us` | Every feed that was read |
| N6 | `optimize` takes the fastest, cheapest or shortest route | Against the routes that certainly had capacity, outside faults |
| N7 | A revision of the options or a new backup is refused only if no route or diverse pair exists | All pairs, for feeds of one reservation |
| N8 | An outage of a risk group covers the owner's links in it, and diverse legs share no group | The answer's links; all checks of outages and health |
| N9 | A later risk group or delay changes `health`, the events and `left_behind` | Two links change at the end, while the origins' leaders are killed |
| N10, N11 | The interval follows the segments, and only the customer's calls edit them | Successive reads of a feed, also across terminations and restores |
| N12, N13 | Only a write-off presumes a credit, and a returned carrier adopts it | Credits plus adjustments against the customer's amount, and across each border |
| N14 | Deposits survive the loss of the domain's disks | Refusals, local bookings, revisions and outages across restores |
| N15 | A domain has up to three neighbours as witnesses, and regains their quorum | Samples, and the end |
| N16, N17 | Load and distance cause no refusal, and a shed request can be repeated | No `timeout` or `unreachable` beside failovers, bursts and changes of members |
| N18, N19 | The members change while the domain serves, and every directory learns it | Final members and directories |
| N20 | A healthy preferred node becomes the leader | Within 70 s |
| G1 | The gateway sends each ID to its origin | `Broker-Origin`; its calls are in all checks above |
| G2, G3 | Its listings and its cursor omit nothing, also across a kill | Against the origins' listings and events |
| G4 to G6 | Webhooks arrive at least once, in each origin's order, signed, and with one ID for each event | The receiver's record |

Each of the 38 new checks fails on a falsified record. So does each of the older ones, under 101 further mutations.

## Not covered

- The brief's scale and speed, and overload in earnest: the bursts fill a small window, but few calls were shed.
- The commands for booking, the console, the Java client, tokens, certificates, secrets, metrics, traces, dishonest neighbours, wrong clocks and upgrades.
- `resume --force`, abandoned deposits, a witness's full window, nearly full disks, and topology changes other than capacities, delays and risk groups.
- Two gateways, the loss of a gateway's files, an ID at two origins, moved sites, and statements.
- A revision's preconditions and `max_cost_micros`, a backup's own route options, and the amount credited for a reservation that has itself replaced another. That amount is only compared across borders and with the customer's.
- Whether a webhook is prompt, and the order of reroutes.

## Runs

All ran on one 32-core machine with a load average of 40 to 110. Seeds 6001 to 6007 used JVMs, as did those with the fixes, and the others the native image. Each load took 40 to 130 s.

| Seeds, on `cf57fd2a` | Faults | Calls | Fault count | Finds |
| --- | --- | --- | --- | --- |
| 6001, 6020 | None | 30,897 | 0 | |
| 6002, 6009, 6015, 6017, 6024 | Crashes, partitions, disks and operator changes, up to three at once; up to 15 ms between nodes | 132,728 | 186 | |
| 6007, 6013 | Failovers, faults of a minority and changes of members | 52,650 | 91 | |
| 6003, 6004, 6008, 6011, 6016, 6023 | Restores and rollbacks, up to two at once | 195,212 | 124 | |
| 6019, 6021 | Restores and rollbacks, three or four at once | 63,609 | 67 | All three |
| 6005, 6006, 6010 | Write-offs | 66,942 | 26 | |
| 6012, 6014, 6018, 6022 | Write-offs with restores and rollbacks | 126,570 | 41 | |
| 6101, deposits | Restores and rollbacks of the origin, and faults of its witnesses | 2,021, each repeated after every later loss | 14 | |

The gateway was killed 98 times in those runs, and made 127,157 deliveries.

| Seeds, with the fixes | Faults | Calls | Fault count | Finds |
| --- | --- | --- | --- | --- |
| 6201 to 6206 | One run of each kind | 112,010 | 86 | None. Two runs each needed one more exemption in the checker. |
| 6211, 6212 | Restores and rollbacks, four at once | 25,775 | 31 | The documented loss below |

### A whole path loses its data

In seed 6211, all four carriers of one route lost their last seconds within 1.3 s. The reservations that they had confirmed in that time were gone, and the retries were new requests, one of which was refused.
That is the first row of [What no neighbour knows](../../docs/carrier/recovery.md#what-no-neighbour-knows). The run had 275 reports. Each reservation whose outcome or ledger row changed was traced to this, or to an unanswered
request whose commit had reached only domains that lost it. The remaining reports were not traced one by one.

## Finds

| Fault | Effect |
| --- | --- |
| [money-32](../bugs/money/money-32-replaced-notice.md) | After a restore, a release lost the credit of an outage that was withdrawn meanwhile. |
| [recovery-55](../bugs/recovery/recovery-55-pending-release.md) | After a restore, a termination read as a plain release. |
| [feed-3](../bugs/feed/feed-3-listing-omits-confirmed.md) | The listing did not mark a feed as `uncertain` for a recovered extension. |

They showed only with several carriers in a recovery at once, which keeps a release pending for seconds. One restore suffices for the first two in the simulation.

Three observations are unchanged, and the checker now allows them:

- A carrier that writes off its upstream neighbour credits without an outage that was declared beyond the cut border. It kept one second's price, 631 micros, in two reservations. The borders agree, and the manual now says so.
- An origin that recovers a finished release writes no `impaired` event for an outage that only the release had collected. The credit and `disruptions` are right. This was seen once, and its cause was not traced.
- A `replaces` of extra time that ended 2 s earlier moved the feed's `start` to that moment, while the segment kept its earlier start and so spans the gap. Nothing was bought for the gap.

## Wrong guesses

All other reports were errors of the checker, and the manual describes the behaviour.

| The checker expected | The product |
| --- | --- |
| A feed's interval spans its primary's segments | Keeps delivered and left-behind segments outside it, and keeps the interval for a backup |
| Every revision other than of labels or prices repairs the feed | Buys nothing for cleared route limits, and takes `path: []` as omitted |
| A revision sets `end` exactly | Ends the feed now if that is past |
| The first credit is final, and precedes `released` | Presumes it beyond a written-off carrier, and adjusts it on a return |
| The `allocated` events always fit the link | Repeats them after a recovery in order only for each reservation. The two excesses were of reservations that were already released. |
| `reconcile` agrees after every return | Shows a request with 410 that only one side had committed |
| Every confirmed revision has its event | Loses that of a revision without an answer at a restore, if the feed changes before the retry |
| Every domain credits a release | Waits with a credit of 0 beyond a dead carrier, if the reservation had ended |
| A request that was listed as pending stays listed | Loses an undecided request in a restore |
| A replacement keeps the old price, and is allocated before the old one is freed | Does neither at a carrier that has already terminated the old one in a write-off |

## The final code

Another model, which also wrote none of the product, repeated the check on the native image of `20c7787c`, with new seeds and an unchanged checker. Four federations ran at once, on 24 cores. No seed was repeated.

| Seeds | Faults | Calls | Fault count | Reports |
| --- | --- | --- | --- | --- |
| 972580 to 972585 | One run of each kind, of 80 s | 152,304 | 109 | 1 |
| 7101 to 7106 | The same | 148,763 | 116 | 3 |
| 7201, deposits | Four restores and rollbacks of the origin, and faults of its leader and witnesses | 2,575, each repeated after every later loss | 19 | 0 |

The gateway was killed 31 times, and made 58,660 deliveries. No report breaks one of the five promises as the manual states them. One is a fault of the product.

| Seed | Report | Verdict |
| --- | --- | --- |
| 7103 | A new backup was refused with `no_route`, although a diverse pair existed. | **A fault, not fixed:** [a wrong reason](#a-backup-gets-no_route-beside-a-stopped-carrier). |
| 7106, twice for one request | Beyond the dead carrier, a request with 410 was credited 3,892,510 of 3,900,010 micros. | A gap of the checker. That carrier had committed, and kept the 9 s until its own write-off. The customer was credited in full. Such carriers ["credit by their own time"](../../docs/carrier/disruptions.md#presumed-credits-and-adjustments). |
| 972584 | A feed was still `impaired` after a revision. | A gap of the checker. An outage was in force, and the reroute was refused for its price. The checker looks for outages in the final listing, but one that was withdrawn before the start ["may leave the list"](../../docs/carrier/disruptions.md#outages). |

### A backup gets `no_route` beside a stopped carrier

The feed's primary left no diverse route, so [it had to move](../decisions/backup-moves-primary.md), and the only diverse pair crossed a carrier that was down. The refusal is right, and nothing was booked or charged.
But its reason should be `unreachable` (feed-64): `no_route` does not tell the customer that a new revision can succeed once that carrier is back.

The simulation reproduces it: stop the domain `t` in `FeedBackupTest.createTrap(false)`, and add a backup. `RouteSearch` finds no reachable pair and falls back to a single route, so the pair's quote keeps the old primary, and its backup has `no_route`.
With `r` stopped instead, that quote times out, the move is tried, and the reason is `unreachable`.

The first guess was that `PlanSelector` takes a transient refusal of that quote for a lasting one. Changing that did not help, since the quote has no such refusal. A fix must pass the unreachable pair from the search to the refusal.

### Limits of the check

The table of promises covers all five. Two things are missing from [Not covered](#not-covered): no fault drops unsynced writes as a power loss does, and `optimize: hops` is checked for the fewest domains, but not for the price among them.

The checker's exemptions were compared with the manual. These four do not follow from it:

- The missing `impaired` event after a recovered release, and the `start` inside a segment, both under [Finds](#finds).
- An event feed's `seq` also jumps when an operator resumes a restarted domain. That is intended, since the disks may have been rolled back, but the manual names only a recovery.
- A link that was full or out within the last 3 s is left out of the comparison for every `optimize`. The manual has that only for `hops`, which avoids recent refusals.
