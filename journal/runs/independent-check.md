# Independent check of the promises

## Problem

`bwbroker audit`, the simulation and the fault scenarios were written alongside the product and use its client and its
types. A misreading of the interface that they share cannot fail any of them. A model that wrote none of the product wrote
`acceptance/` from the requirements, the interface and the docs. It had also read the origin's request handling and the billing code.

## Method

| Option | Verdict |
| --- | --- |
| Feed a history to `bwbroker audit` | Rejected: it compares charges with the prices that the origin reported, and shares the client's types. |
| Check only the final listings | Rejected: an overbooking that a release later hides, or a 201 before the last commit, leaves no trace. |
| Record every call, and sample the listings during the faults (chosen) | Needs an argument for each check, since no two listings are one snapshot. |

- **Capacity.** A reservation is certainly allocated from its first confirmation until its first DELETE is sent, which gives a
  lower bound on the load at each confirmation. A sample reads allocations, holds and allocations again; what is in both
  allocation listings existed together with the holds.
- **Durability.** Each sample reads `charges?after=SEQ`. One that starts after a 201 must have reached that charge, and the
  concatenated samples must be a prefix of the final ledger.
- **Holds.** The 10 s start when every domain has answered a linearizable read after the last fault. No PUT or DELETE is
  started after that until the check is done. Holds of earlier faults in the same test are checked only then.
- **Charges** are recomputed from the topology's tariffs, and credits from `released_at`.
- **False refusals.** The upper bound on the committed load during the call must leave no room.

Seventeen falsified records show that the checks can fail. So does a real one: with all nodes of a domain rolled back,
`audit` and `reconcile` exit 1 and name the reservation.

## Defects found

| Defect | Found by | Fix |
| --- | --- | --- |
| A release added `credit_micros` to each hop, although `hops` must never change. | Every fault test that reached its check, with 31 to 84 violations each. The audit and the simulation both left that field out of their comparison. | The refunds moved to `credit_micros_by_domain`. |
| The PID file was truncated and then written, so a poll could read it empty. | The first run of `test_all_nodes_killed` | Write and rename. |
| `book FILE --dir DIR` exited with 2 if the federation had several customers. | `test_book_is_idempotent` | The default is the first customer, with a note on stderr. Requiring `--customer` is safer against a wrong payer, but the interface has no such flag, and only a simulated federation's file has several customers' tokens. |

No test found an overbooked link, a lost confirmation, a late hold or a wrong charge.

## Wrong guesses

- Three paused nodes stopped by themselves, in the second in which the calling shell exited. They were in its process group,
  so the likely cause is SIGHUP to an orphaned group. Nodes now start in their own session, and it has not recurred.
- 125 parallel HTTP/2 requests used 26 connections. curl puts at most 100 streams on one; with 100 it uses one throughout.
- Only 100 of 250 HTTP/2 requests toward a paused domain were recorded. The rest had got 429, which the interface allows:
  an origin sheds once 16 requests have had no answer for 1 s. The test now requires every *cancelled* request to finish.
- A status call failed after a restart, because the test client reused a connection to the killed process.

## Results

One full run took 453 s on 32 shared cores with a load average of 25 to 60: 90 passed. Its fault tests, on 22 nodes:

| Test | Requests | Calls | Calls without a response | `capacity` | `unreachable` or `timeout` |
| --- | --- | --- | --- | --- | --- |
| All nodes killed, twice | 1,031 | 5,853 | 4,204 | 451 | 0 |
| Data loss while the only other copy is down | 1,126 | 4,031 | 1,095 | 425 | 66 |
| Domains paused and then killed | 334 | 1,556 | 831 | 94 | 52 |
| Partitions | 679 | 2,390 | 603 | 262 | 32 |
| Leaders stopped and paused | 511 | 2,051 | 823 | 215 | 0 |
| Leaders wiped and rolled back | 507 | 1,861 | 536 | 194 | 0 |

The load is light, under 100 new requests per second, and SIGKILL keeps the page cache, so these runs say nothing about
overload or power loss. The limits for dishonest neighbours and clocks in `docs/reference/guarantees.md` come from reading the code.

## Second check: two replication rounds

A model that wrote none of `5dea8b6..9ad57b6` read that diff and added `test_recovery`. The runs below are of `4a22eb6`.

| Promise about an origin failover | Source | Check |
| --- | --- | --- |
| Committed plus held load stays within capacity. | README | `check_capacity` |
| A 201 follows the commit in every domain, and survives. | README | `check_durability` |
| Holds end within 10 s of the domains being reachable. | README | `check_holds`; the origin's inherited holds after each outage |
| One charge per domain if confirmed, none if refused. A charge anywhere means that the request will be confirmed. | README, guarantees | `check_charges` |
| A retry returns the same outcome. A request that got 202 is not lost, and one that got 201 is never pending. | README, rules 6 and 7 | `check_idempotence` |
| A pending request finishes without the client. | Interface | `complete_record` |
| Recovery has no deadline: the request stays pending with its holds. | Rule 8 | GET 6 s into the outage |
| A recovered attempt respects `max_price_micros`, which is inclusive. | Interface, rule 8 | Totals recomputed from the tariffs |

### Reaching recovery

No metric or log event names `RECOVER`, so the evidence comes from the listings. A *recovered commit* is a request that has no
attempt of the new term, whose charge in the transit domain is older than the fault, and whose charge at the origin is newer.
An *inherited hold* is one of the old term that the new leader still lists 6 s later.

| Fault | Result |
| --- | --- |
| Signal the leaders of both ends during a burst | No old attempt decided by a new leader was seen in over two minutes. The window is probably about one round. |
| Pause the transit domain so that holds accumulate, pause the followers of both ends, resume the transit domain, signal both leaders | No recovered commit in 14 failovers: each end is the other's last domain, and could not vote without followers. |
| The same for one origin at a time (chosen) | Below |

| Run | Recovered commits in four failovers | Inherited holds, transit paused and down | Of those, recovered commits | Requests | Duration |
| --- | --- | --- | --- | --- | --- |
| 1 | 3, 9, 10, 2 | 27, 15 | 8, 9 | 1,092 | 70 s |
| 2 | 7, 4, 2, 6 | 23, 16 | 6, 3 | 1,151 | 73 s |
| 3 | 1, 8, 9, 5 | 23, 10 | 9, 6 | 1,006 | 71 s |

No run violated a promise. They ran at `nice -n 19` on 6 shared cores, with a load average of about 37 on 32 cores, and missed
the goal of 60 s. With a `Recovery` that aborts at once instead of sending `RECOVER`, the failover test, stripped of its wait for
a recovered commit, reported 172 violations, and the outage test found no inherited hold.

The tests do not show that an inherited attempt *above* its price limit was recovered, although the workload sends such
requests. Prices never change in them, so the tombstone against a deposed leader's cheaper hold is left to the simulation.

### Review

- No data loss, wrong answer or data race was found in the store, the log's cache or the pacer.
- `-XX:+UseTransparentHugePages` was passed on every system, but only the JVMs for Linux have it. It is now conditional.
- `CommitTest.minimumIntervalPacesEntries` expects 102 entries instead of 101 in the same 1,000 to 1,020 ms. That pins a weaker
  contract, a mean interval with a burst of two, just as tightly. `PacerTest` checks that idle time earns no larger burst.
- `ReplicaOptionsTest` changed only the expected wording. Booleans are now case-insensitive, as other node settings already were.

## Check of the native image, on separate machines

A model that wrote none of the product ran `2bc2d8d` on six virtual machines of 4 vCPUs, with the clients on a seventh. Half of each
domain's nodes ran the image and half JVMs, and every restart switched a node's runtime on the same data. Two federations shared the
machines and the faults, for 230 s:

- **Ring:** five domains on 17 nodes, under `DisruptionWorkload` plus clients that race extensions. Its five links peaked at 29,815 to
  29,999 of 30,000 Mbps.
- **Small:** the `small` preset, under `bench --rate 600 --scale 0.3 --any-node --duplicate-percent 2 --history FILE --audit`. No link filled.

| Promise | Source | Check on the ring |
| --- | --- | --- |
| Capacity, durable confirmation, one charge per domain, idempotent retries, no false `capacity` refusal | README, guarantees | `promises.py` |
| Holds end within 10 s | README | Every domain's holds, listed every 0.15 s in both federations |
| One winner among replacements; a group has one outcome | API | `change_promises.py` |
| Nothing is sold in an outage; what it affects is rerouted or reported; events are complete and in order | Disruptions | `disruption_promises.py` |
| Extensions keep the path and bandwidth, and follow each other without a gap or an overlap | Interface | Added for this run, on undisturbed chains |
| A retry never gets 422, nor 400 once the request is known | Guarantees | Added for this run |
| A node with an old or empty disk recovers by itself | Replication | The checks above, and the nodes' logs |

**No promise was violated.** The ring's record has 85,594 calls about 24,096 reservations, 196 outages, 308 terminations and 81,670 events.
Of the reservations, 13,414 were confirmed, 4,383 refused for `capacity` and 137 as `unreachable`. Each of eight falsifications of that record
was reported. The small federation confirmed 131,008 requests and refused 6,772 as `unreachable`, with no error. `audit` and `reconcile`
exited with 0 on both.

The table counts from the heal or the start command. *Serving* means that every domain has answered a listing, which starts the promised 10 s.
*Gone* is the last listing of a hold from the fault or from the second after that.

| Fault | Serving in s (ring, small) | Gone in s |
| --- | --- | --- |
| Power loss and empty disks on two machines, one after the other | 0.2, 0.1 | None listed |
| Partition between the domains, 12 s | 0.1, 0.2 | 0.7, 0.3 |
| Old disks on one machine, while a second has lost power | 4.4, 4.3 | 4.9, 6.0 |
| Two machines paused, 8 and 6 s | 0.3, 0.5 | 0.8, 0.2 |
| One-way partition, then power loss of whole domains for 13 s | 4.4, 1.1 | 4.6, 2.7 |
| Four partitions in 13 s, the last without a majority | 0.2, 0.8 | None listed, 1.0 |
| SIGTERM and old disks on one machine, then power loss of all | 5.7, 5.5 | 6.2, 7.1 |
| 20% packet loss on one machine, and 20 IOPS on another | 0.1, 0.3 | None listed |

A power loss here keeps direct writes, so it cannot show that the log is synced. `/proc/PID/fdinfo` shows `O_DSYNC` and `O_DIRECT` on the
log and its metadata in both runtimes.

### Defects found

| Defect | Fix |
| --- | --- |
| Since `594463b`, an image that dialled a neighbour logged missing reflection on `SSLParameters`, which the acceptance tests reject. | `2bc2d8d` |
| With host names instead of addresses, an image logged a missing resource at each start. The tests use addresses, so they do not cover this. | `ead687a` |
| `403b474` let racers retry for 70 s, also in `ContentionTest.refusesNoRacerThatWouldFit`, where the first answer had to be final. | That test now requires no retry, and passes. |

### The limit of live reservations

On `a40aec5`, three image nodes with `-Xmx512m` took groups of 100 reservations of 1 Mbps, each with its own start and end, at about 5,000/s.
The domain stopped at 1,398,000, with a live heap of 239 MiB and no `OutOfMemoryError`. Refusals named each of the three
`max_live_reservations` rules. After SIGKILL of all nodes it served again in 7 s, and refused with the same rules.

**It was not free of elections.** A full collection took 0.4 s at about 400,000 reservations and 1 s at a million, and the longest 1.5 s. The first
200 s had no election, and the last 85 s had 22. The slowest call took 1.8 s, and none was refused because of them. The limit stays,
since a lower one would also lower each customer's share. A JVM was not measured.

### Changed expectations in `f4813b8..1a78c78`

| Test | Change | Verdict |
| --- | --- | --- |
| `FailoverTest`, isolated leader | Election within 400 ms instead of 650; resignation within 950 ms of the cut instead of 500 ms after the election | Stricter: the old bound reached 1,150 ms |
| `FlowControlTest` | Only additions; its model keeps its defaults | As strict |
| `FederationModel`, `Outcomes`, `DisruptionTest` | A write-off may answer `RELEASED` without a hold, and abandon a commit | A new behaviour, allowed only there, with its credit and events asserted |
| `DisruptionTest`, reroutes in flight | Exactly 8 instead of exactly 64 | As strict |
| `ConsoleIT`, `ConsoleAccuracyIT` | 413 at 300,000 bytes, since the limit is now 256 KiB; a disabled button instead of a click without effect | As strict |
| `promises.py`, `RecoveryChecker`, `ManualLinksIT` | More checks | Stricter |

### Wrong guesses

- No domain served in the first rehearsal. With `--data-root`, only `cluster up` writes the initial state, and the script had started the nodes directly.
- 1,080 retries got 422 in the second. All were the script's, which sent one extension's body under another's ID. `find_violations` does not
  check statuses, hence the added check.

## A coverage assertion that depended on chance

`test_change_faults` requires a confirmed reroute among those that its random outages cause, and once had none. Six further runs had 0, 2, 2, 3, 4 and 3, because the links are full and a detour
usually costs more. The assertion is unchanged. After each partition the test now also books a feed on a route with a cheaper alternative, declares an outage on it, and waits until it is replaced. Five runs then had 4 to 9.

`test_partitions` requires an `unreachable` refusal from a partition of 6 s, which was 2 s longer than the deadline. Since `403b474` the partitions just before it extend the deadline to as much as 8 s, and one run had
only 3 such refusals, against 25 to 37 before. It has not failed. That partition now lasts 10 s, which is again 2 s longer. Nothing then bounded the deadline, so `DeadlineTest` does.

## Check of transactions, feeds, recovery and the ledger

A model that wrote none of the product ran several commits from `c103639` to `3f2a548` on six virtual machines of 8 vCPUs, with the clients on a seventh.
Two or three federations shared the machines and their faults. Each had ten domains of three nodes and 19 links of 150 Gbps, and 80,000 reservations
were booked before the faults began. The clients then sent plain setups, groups, revisions, replacements, extensions, backups and releases, up to three at once
for one feed, while operators declared outages and terminated reservations. The load was closed loop, at a few hundred calls a second for each federation.
Afterwards the clients repeated their PUTs and read the listings.

The clients and the checker were Python scripts for this check, which share no code with the product or with `acceptance/`, and are not in the repository.
Each of nine falsifications of a record was reported.

| Promise | Source | Check |
| --- | --- | --- |
| Capacity | Brief | The confirmed load over time, the sampled peaks, and each final calendar against its allocations |
| Durable confirmation | Brief | A listing of charges that starts after a 201 has that charge, in every domain that lost no data. No confirmed document is lost or changes. |
| Holds end within 10 s | Brief | Every domain's holds, about three times a second, against the last partition, write-off or failed read of any domain |
| One charge per domain | Brief | Charges recomputed from the tariffs. One credit per release, equal on both sides of each border. A request with 410 nets to zero. |
| Idempotent retries | Brief | The status and the final fields of each repeated reservation, group and revision |
| A group has one outcome, one replacement wins, and a termination and a replacement have one order | Interface, disruptions | The answers against the final documents |
| A DELETE with 200 leaves nothing booked, and nothing is released without a cause | Interface | The same |
| After a revision each leg covers the interval once; `health` and `net_micros` are right | Feeds | Recomputed from the reservations and the outages |
| Nothing is sold in an outage, what it hits is impaired or rerouted, and `capacity` refusals are true | Disruptions, interface | The operators' calls, a quote for impaired feeds, and an upper bound on the load of single requests |
| Events are complete | Disruptions | A follower for each origin against the final events, and those against the documents |

### Defects that were fixed

| Defect | Steps | Fix |
| --- | --- | --- |
| **One revision halted every leader in turn**, also after a restart, with "a member has no vote". No fault was needed. | Book F and a backup B1, release F, book B2 diverse from B1, terminate B1, book B3 diverse from B2, move the feed. | `44ae77f` |
| **3,241 confirmed requests got 410**, and 8 groups were split. | Restore the origin, then write a carrier off before the origin has repeated each `COMMIT`. | `5b8e880` |
| A feed's DELETE got 200 while a reservation stayed booked. Another feed was `released` beside its booked primary. | Restore the origin, and call before it has repeated the `COMMIT`. | `2e5bc22` |
| The retry of a confirmed revision got 400, 409 or 422, or ran again. | Restore or roll back the origin. | `bda3389`, `2f3eec7` |
| A confirmed replacement got 503 for good, and blocked its site's link. | Replace a reservation away from a carrier, lose that carrier, restore the origin. | `e6d75a0` |

### Defects that are open at `3f2a548`

**The check is not clean.** The 410, the late holds, the lost outage and the lost backup were last seen on `44ae77f`, and no later commit addresses them.

| Defect | Steps | Seen |
| --- | --- | --- |
| A retry gets 410 after 201, without any loss of data. `docs/reference/guarantees.md` states this exception to the fifth promise. | Kill the origin's leader right after the 201, kill a carrier of the path, write it off. | 3 of 3 directed tries; never under the random load |
| A domain that was rolled back as a whole elects no leader. Two nodes take their disks for lost, because a later snapshot records more of them, and the third is no majority. Its holds then stay, which is probably why a restored domain two borders away stayed in `awaiting_holds`. We did not try the documented restore. | Roll all three disks back to snapshots that were taken under load, a fraction of a second apart (log offsets 701, 704 and 717). | 1 of 11 rollbacks, watched for 3.5 minutes |
| Holds outlive the third promise, until the origin's scans are nearly over. | Restore an origin with 53,000 records while a group or revision is undecided. | 15.5 s; and 18.4 s on `44ae77f`, after the first fix `e8225e9` |
| A revision that bought nothing is lost with its labels, and its retry is a new revision. `docs/carrier/recovery.md` states this. | Restore or roll back the origin. | About 90 retries with 400 or 409 in a run |
| A released feed is booked again, and the next revision buys its primary. | A request with `diverse_from` is confirmed after the feed's DELETE. | 9 of 1,120 DELETEs; the order was traced in 7 |
| An origin confirmed about 4 reroutes a second for four minutes, while about 900 feeds were impaired beside a usable path. It then finished within seconds. We did not find the cause. | Restore the origin, then write a carrier off, with about 12,000 impaired feeds. | Once |
| Feeds stay `impaired` on a working link, with no outage anywhere. | The owner declares an outage after its backup and is restored. Its DELETE of the outage gets 404. | 105 feeds, once |
| A feed whose backup was terminated shows `backup: false` and `health: ok`, without an event. | Restore the origin, then write off the backup's carrier before the primary's `COMMIT` is repeated. | Once |
| A retry of a revision shows another `cost_micros`: by setup fees, and by whole prices after a recovery. | Faults during the revision | 13 of about 3,400 without data loss |
| No `restored` follows `impaired`. | A part of the feed is terminated meanwhile, and a revision repairs it. | Four feeds |

On earlier commits, a domain that had lost a replacement did not credit the old reservation's setup fee, about once a run. The runs from `44ae77f` on did not show that.

### The final commit

The three federations ran as JVMs for 150 s. All had a partition of 7 s between two halves of the domains, a power loss of one machine, a pause of another, and
a power loss of all six. No node halted. No link was overbooked, although 6 or 7 in each were over 95% full. No confirmed reservation was lost, and no charge was wrong.

| Further faults | Calls | Reservations | Revisions checked | Reroutes | Longest hold in s | Recovery in s |
| --- | --- | --- | --- | --- | --- | --- |
| One old and one empty disk; an origin killed together with a carrier, which is written off | 218,141 | 115,159 | 2,808 | 3,236 | 5.9 | |
| The busiest origin and the hub restored from empty backups; a carrier written off | 196,718 | 106,688 | 1,464 | 3,040 | 5.8 | 33 for 53,201 records; 7 for 10,634 |
| An origin and its transit neighbour rolled back, and a second origin restored, at once | 201,318 | 107,523 | 1,819 | 2,515 | 7.2 | 46 to 52 for 8,522 records |

Two more federations ran for 50 s with the native image on half of the machines, and no node halted. One had the workload with more backups of backups, a write-off and a power loss.
Its 125,113 calls showed the last two defects above, and one feed that was rerouted only while the listings were read. The other had the rollback that left a domain without a leader,
so its record could not be checked.

A power loss here keeps direct writes, as before. The `jelvane` preset, the commands, the console and a peer of `afa51d9` were not part of this check.

### One transit domain on its own machines

The layout is that of io-threads.md, on nine machines of 8 vCPUs with up to 9% steal, and the runs alternated. The figures are the transit leader's charges per second over 30 s,
warm-up included. `3f2a548` follows `b0f8879`, and only renames and changes one event.

| Open requests | `b0f8879` | `afa51d9` | Ratio of the medians |
| --- | --- | --- | --- |
| 4,500 | 44,900; 43,400; 44,500 | 37,300; 29,200; 29,300 | **1.52, a miss** of the required 1.7 and of 100,000/s |
| 15,000 | 41,900 | 28,100 | 1.49 |

The leader's state thread used about 30 s of CPU time in about 33 s of load on both commits, so it is still the limit.

### Changed expectations since `afa51d9`

| Test | Change | Verdict |
| --- | --- | --- |
| `change_promises.py`, `LedgerChecker` | A replaced reservation may be `releasing` after the 201 | Weaker than the interface. Since `e9f1444` the first allows it only if a domain of the path had a fault at some time; the second always does. |
| `record.py`, `FederationModel` | A written-off request is exempt | As strict since `e9f1444`, which requires a write-off |
| `disruption_promises.py` | Skips the four event types of feeds | No fault test in `acceptance/` checks them. |
| `DomainModel.checkExtension` | Accepts any extension once the customer has released or replaced a part of the feed, and any overlap with a replacement | Weaker |
| `CommitTest.minimumIntervalPacesEntries` | A window of 204 ms instead of 20 | Restored by `5a7fad3` |
| `CheckedFederation` | A reroute that began in the last second gets one more second | As strict, now that reroutes are retried |

### Wrong guesses

- The checker first counted `releasing` reservations as a part of their leg, and reported some 60 sound revisions.
- It reported 276 missing charges on the final commit. The listings are no single snapshot, and the slow reroutes above were still running. Read again after those had ended, none was missing.
- The halting revision occurred in one of the first eight federations. A workload with more backups of backups hit it within 5 s, and halted nothing after the fix.

## Repeated check at `87d2f4dd`

A model that wrote none of the product repeated the previous check with new scripts: three federations of 30 JVMs on six machines of 8 vCPUs, each with 80,000 reservations
and a client machine. The promises are those of the previous table, except that `capacity` refusals were not verified, and of a revision's legs only the feed's health and overlaps of the primary.
Each of twelve falsifications of a record was reported.

In 235 s all three had a partition, a one-way partition, a paused machine, a power loss of one machine and one of all six. Twelve links in each were over 99% full.

| Further faults | Calls | Reservations | Longest hold in s |
| --- | --- | --- | --- |
| Old disks on one machine and empty ones on another; an origin killed with a carrier, which is written off | 233,923 | 120,643 | 5.6 |
| The hub restored without an outage; the busiest origin restored from an empty backup; a carrier written off at once | 230,410 | 118,816 | 10.0 |
| Seven domains rolled back, each to snapshots 0.2 to 1.2 s apart; an origin restored | 247,741 | 126,864 | 6.1 |

No node halted, no link was overbooked, no confirmed reservation was lost and no charge was wrong. `audit` and `reconcile` exited with 0 on the third federation, and with 2 on the others, which lack a carrier.

Eight of the ten open defects did not recur, in 2,738 feed `DELETE`s that raced `diverse_from` and 22,618 revisions. The lost backup and the missing `restored` had only the random load,
and no directed steps. The 410 after 201 was not tried again. 656 retries of revisions that had bought nothing got another answer after a recovery, as `docs/carrier/recovery.md` states.

To fill the log entries, the transit domain below also took 1.8 million setups at up to about 75,000/s while each of its machines lost power in turn. The audit of the clients' histories was clean.

### New defects

| Defect | Steps | Seen |
| --- | --- | --- |
| A request is refused after 60 s instead of 4 s, with 1,114 decisions at its origin. | Fill every route but those through a dead carrier with four neighbours. Book from an origin that is not one of them. | Twice, on one machine at `6ab82f87` |
| A group keeps its holds for 10.0 s, although the deadline is at most 8 s. | The same topology under load, a minute after the write-off | Once; one directed try did not reproduce it |
| The origin's credit for a domain beyond a written-off carrier is less than that domain's own, by its setup fee. | The carrier fails under load. Five of these reservations had been replaced. | 16 in two write-offs |
| That credit is greater than the domain's own, by under 9,000 micros. | Restore the origin, and write off the carrier of a running feed at once. | 19 in one write-off |

### The transit domain again

The layout is unchanged. Six generators kept 12,000 requests open, and the builds alternated. No request was refused. Steal time was at most 0.3% on the leader and 3.8% elsewhere.

| Build | Setups/s over 30 s, warm-up included | In the last 10 s | State thread busy, in % |
| --- | --- | --- | --- |
| `87d2f4dd` | 69,700; 63,300; 68,900 | 80,100; 78,300; 84,600 | 74, 72, 69 |
| `afa51d9` | 35,800; 30,400; 42,500 | 43,600; 31,700; 48,300 | 83, 70, 82 |

The ratio of the medians is **1.92**, and 100,000/s is **missed**. With 31,500 open requests, one run reached 75,000/s with the state thread 66% busy, so that thread was not saturated.
With `shedThreshold=2048` as well, one run on another leader reached 80,800/s, and 102,900/s in its last 10 s, with that thread 59% busy and the origins' machines 60 to 72%. We did not find the limit.

### Changed expectations in `0a631325..87d2f4dd`

| Test | Change | Verdict |
| --- | --- | --- |
| `change_promises.py`, `LedgerChecker` | `releasing` after the 201 needs a recently unreachable path. | Stricter |
| `FeedChecker`, for `DomainModel.checkExtension` | Requires the exact start, but checks it on arrival instead of at the commit, and trusts the feed's stored intent | Stricter overall |
| `GroupRestoreTest` | Withholds every page with records, not only the last | Stricter |
| `Outcomes` | The new field `group_release` may change after the outcome, like the other fields of a release. | As strict |
| `PacerTest`, `StoreLayoutTest` | Exact values for the new pacing; the same size bound on the files of blocks | As strict |
| `SkewedSnapshotTest` (new) | Accepts a domain without a leader if reverted machines start seconds apart and have forked | A limit of the product, which this check did not try |
