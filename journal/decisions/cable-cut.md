# A cable cut

**Problem.** At 4c695a28, ten links with 5,000 running and 100,000 future feeds failed during a kickoff. The running feeds were rerouted after 65 s and the last
after 67 s, and the kickoff's slowest request took 22 s. Apart from that, an outage of a link with one feed took 0.8 s beside 75,000 other reservations and 3.6 s beside 600,000, and
23 CPU-seconds beside 5 million. The code showed four causes:

- Each sweep, and the listing in the answer, decoded every later allocation of the domain.
- Notices went out in the order of the charges, in four sweeps at a time, so the fifth outage waited for a whole earlier one.
- At the origin, a running feed that missed the window waited until the pass had read every future feed. So did its repetition after a failure.
- Ended outages stayed in the configuration for good.

## The index

| Option | Cost of a setup | Cost of a query | |
| --- | --- | --- | --- |
| A row for each allocation, by link and start | One more store write on every replica | The matches | The ledger exists to avoid that write. |
| Link hashes and starts in the summary of 512 charges | 8 bytes | Every summary of the domain's history | Formats 1 and 2 have no summaries. |
| Buckets by link and 512 charges, in the bucket cache | Up to 167 writes for 512 setups at a hub | The link's history | They would evict the buckets of attempts. |
| **Buckets of 128 allocations of one link, under their latest end** | Four varints, and 1/128 of a write | The link's buckets that have not ended | |

Only the last was built; the other costs are estimates. Buckets cannot be ordered by start, so one scan selects the next 8,192 matches, and the cursor carries them from page to page.
A store of an earlier format is indexed when it opens. The holds that formats 1 and 2 stored as rows are copied into the ledger, so the reader has one path.
Doing that with the first change instead would have stopped a leader for seconds.

## The order

- **At the owner,** each outage has a sweep for the running reservations and one for the others. All share one window, and the sweep whose next start is earliest reads the next page.
  The first page of each is exempt, so that a small outage does not wait behind a dead path.
- **At the origin,** new notices enter a sorted set, which is merged with the pass over the stored watches. While a long pass is beyond the running feeds, a second sweep repeats those every 2 s.
- A notice that the origin defers now leaves the window at once. With the shared window, `OutageBudgetTest` otherwise left reservations without any of their 40 outages for 20 s.

Order alone was not enough, which we had not expected. With 1,000 running and 20,000 future feeds on 12 domains, the running ones were all `impaired` after 1.7 s, but rerouted only after
6.2 s (median) and 9.4 s (last), right after the last notice at 7.9 s. A notice takes one round and had a window of 384 for each owner, and a reroute takes three and has 64 for each origin.

| Option | |
| --- | --- |
| The origin delays its answer to future notices | The owner's outbox takes the path for silent after 1 s, and evicts and repeats them. Not built. |
| A pause in proportion to the running notices | Each of ten owners knows only a tenth of them. Not built. |
| **The owner waits while its running allocations are being released** | It counts them in the index every 200 ms, and gives up after 2 s without a change, or after 10 s. It covers all origins. |

## Runs

`scripts/bench-cable-cut --domains 12`, with three origins, one run each, and a clean audit each. Other work kept the 32 cores at a load average of 25 to 230, so the rows cannot be compared with each other.

| Code | Nodes; load | Running and future feeds; leaders killed | Last running feed | Last feed | Slowest setup |
| --- | --- | --- | --- | --- | --- |
| Index and order | JVM; 25 to 37 | 500 and 10,000; 3 | 5.1 s | 21 s | 1.7 s |
| Index and order | JVM; 24 to 35 | 1,000 and 20,000; 0 | 9.4 s | 48 s | 2.1 s |
| And the wait, and the origin's memory of full links | Image; over 200 | 500 and 10,000; 3 | 3.2 s | 37 s | 2.5 s |
| The same | Image; 100 to 200 | 500 and 10,000; 3 | 3.8 s | 51 s | 1.8 s |

A run at full size did not finish within 800 s, at a load average of up to 2,000. In the second row, a fifth of the busiest origin's state thread handled refusals, which suggests that each reroute tried other failed links first.
With 520 ended outages and 200,000 reservations, a new outage reached its customer after 257 ms, and after 203 ms following a leader transfer, each for 30 ms of the hub's CPU (before: 1.7 s and 34 s).

## Background work

At full size, the last feed took 180 s and the slowest setup 38 s ([the run](../runs/season-and-routes.md#cable-cut)). A smaller run showed the same jump of the p99, from 2.5 to 15 s, 12 s after the cut:
the `jelvane` topology with one image for each domain, 2,000 running and 40,000 future feeds, and 1,000 setups/s, at `cf57fd2a`. Other work kept the load average at 55 to 90.

| Cause | Evidence | Change |
| --- | --- | --- |
| Each pass quoted every running feed with a lasting refusal again, and before all other feeds. The benchmark has about 2,250 that allow no higher price, and each needs a search to exhaustion. | With no client load and every other feed restored, the nodes still used 8.0 cores. `d35` had 683 such feeds and used 0.69. In the 16 s after the cut it completed about 50 reroutes. | `RequoteQuota`: the failing searches of a pass may try 256 routes, in a rotation of at most 32 passes. A changed feed is exempt, and each success admits eight more. |
| Notices and reroutes delay the setups' round trips, but only the setups' windows shrank. | At the jump, the open requests of `d35` fell from about 80 to 30, and it then began to shed. | `BackgroundShare`: a call that has waited for more than the target delay halves the window of future reroutes and the batch of future notices, down to an eighth. They recover within 4 s. |
| Markers overtook the notices that waited for a batch at the origin. Those then left the owner's window, and were repeated. | In the simulation, 500 notices were sent 1,379 times. | A marker waits behind its sender's notices. A notice reads its reservation before it enters a batch, since it otherwise escaped the batch's limit. |
| A reroute knew only the outages of its own path. The ten links are five pairs of parallel links. | `d35` recorded 2.8 decisions for each reroute. With 12 domains it was 2.0, and 1.0 after the change. | `RecentOutages`: the first route avoids the failed links of the reroutes of the last 2 s. |

`BackgroundWorkTest` shows each change by itself:

| | Without | With |
| --- | --- | --- |
| Quotes for 400 refused feeds in 20 s | 19,955 | At most 3,000 |
| Future feeds restored in 5 s while calls wait, of 500 | 500 | At most 150, and all once the calls have ended |
| Holds for 40 feeds on two parallel links | 80 | At most 61 |

- Full collections were not the cause on JVMs, where the last twenty of a run took at most 0.33 s each. Those of the image were not measured.
- A quota of 16 feeds for each pass failed `FeedRoutingTest.rerouteThatFitsBesideItsOwnLoadIsNotSkipped`: 101 feeds whose searches end at once must not wait for a rotation. So the quota counts routes.
- Excluding the other failed links for the whole search would turn an outdated outage into a false refusal. Trying them last would report `capacity` to a customer who needs a higher allowance. So the refusal of the first route is ignored.
- The owner's window is shared, so an origin that yields also slows the notices of the others, until its markers are overdue.
- No time could be compared on that machine. With 12 domains on JVMs, 30,000 future feeds took 91 s before the changes at a load average of 25, and 122 s after them at 75 to 90.

## Expiry

An outage is removed a week after its end, if no unreleased allocation that it affected has ended later than a week ago. Until then a termination without the origin, or a recovering
origin, may need it for a credit. Withdrawing it instead would have reused more code, but counts as a lost change of the configuration after a restore.

## Risk groups

The outage of a group is one ordinary outage for each link, appended in one entry. Notices, calendars, credits, deposits and followers of the previous release therefore need no change.

[At full size](../runs/final-figures-of-0.5.0.md#cable-cut), these changes halved the time of the last feed, to 90 s, but the slowest setup still took 36 s (load-8).
In both full runs the delayed setups ended near the last notice of a future feed, 43 to 46 s after the cut. So they may wait behind the notices. That was not traced.
