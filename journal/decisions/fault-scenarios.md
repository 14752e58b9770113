# Fault scenarios, the audit and the load generator

## Problem

The promises must hold on real processes, and the tools that check them must neither miss a violation nor invent one.
All figures below are single runs on a 32-core machine that other builds and clusters kept at a load average of 50 to
430. They show that a scenario works and roughly what it costs; they are not performance results.

## Decisions

- **The audit reads the origins twice.** The federation has no global snapshot. Auditing only an idle cluster would have
  been simpler, but useless in operation. Ignoring recent records needs clocks that agree. Instead, what the first read
  promises must be present, and what is present must be justified by the second read. For the same reason an overbooking
  counts only the allocations listed both before and after the holds, and a hold must outlast 10 s of the audit itself.
- **A damaged node is made the leader.** Every read goes to the leader, so an audit would never see a follower that
  recovered wrongly. The scenario lets the third node fall behind and kills the leader, which leaves one electable node.
  The domain has no majority while the third node restarts, so the latencies of these scenarios say nothing about the damage.
- **A leaked hold is found by booking.** Besides listing holds, `leaked-holds` books the route to the last Mbps.
- **Latency is reported, not required.** Only the promised 10 s is a limit, so that the scenarios also run on small machines.

## Results

Medium preset (12 domains, 36 nodes) at 600 calls/s; each row is the last run, and each ended in a clean audit. "Holds
gone" counts from when every node answered again, and includes two or more listings of all domains.

| Scenario | Holds gone, ms | Slowest request, ms | Other figures |
| --- | --- | --- | --- |
| `leaked-holds` | 1,595 | 8,180 | 20% of setups stalled at 96% fill; the last 36,357 Mbps were booked |
| `charge-drift` | 917 | 2,601 | 19,549 answers checked |
| `leader-kill` | 407 | 798 | 1,869 ms in an earlier run with a 3 s instead of a 5 s warm-up |
| `leader-pause` | 429 | 1,769 | 979 ms on the small preset |
| `leader-isolation` | 361 | 1,231 | |
| `deposed-leader` | 472 | 1,646 | 40 calls queued at the paused leader |
| `rolling-restart` | 962 | 2,316 | 12 restarts, no refusal |
| `neighbour-cut` | 442 | 8,659 | 18 refusals, `unreachable` |
| `neighbour-cut-one-way` | 354 | 8,503 | 42 refusals, `unreachable` |
| `neighbour-flapping` | 439 | 1,985 | |
| `transit-down`, small preset | 1,002 | 63,963 | 2 stalled holds after 15 s and after 60 s; no new feed refused |
| `transit-down`, machine starved | 9,065 | 90,702 | 2,187 stalled holds at both times; 4,730 new feeds refused, none between 15 and 60 s |
| `kill-all` | 1,396 | 8,888 | |
| `torn-log-tail` | 625 | 3,828 | |
| `corrupt-record` | 597 | 5,513 | The node recovered by itself |
| `full-disk` | 630 | 8,192 | The leader stopped after 2.7 s |
| `wiped-disk` | 803 | 5,693 | |
| `rolled-back-disk` | 746 | 5,661 | |
| `wiped-disk-worst-case` | 2,746 | 20,906 | |
| `rolled-back-disk-worst-case` | 3,966 | 25,297 | |
| `clock-ahead` | 653 | 7,594 | Default start off by 0 s |
| `clock-behind` | 1,452 | 7,410 | Default start off by 1 s |

`last-capacity`, 400 requests a round; time to the last answer over 20 rounds, after 5 for warm-up:

| Policy | Hop delay | Median / slowest, ms | Sold | False refusals |
| --- | --- | --- | --- | --- |
| Backoff | 0 | 356 / 485 | 90% | 0 |
| Backoff | 10 ms | 413 / 586 | 88% | 0 |
| Priority | 0 | 278 / 464 | 91% | 0 |
| Priority | 10 ms | 450 / 695 | 92% | 0 |
| Backoff, machine starved | 0 | 440 / 905 | 86% | **26**; 409 refusals for `timeout` or `unreachable` |
| Backoff, machine starved | 10 ms | 779 / 1,113 | 90% | 0 |

The runs were minutes apart under different outside load, so they do not rank the policies.

## Defects found

1. **Election storms under CPU starvation (open).** Around two peaks of the load average, 430 and 270, ten runs failed:
   `leaked-holds`, `charge-drift`, `rolling-restart`, `last-capacity`, `rolled-back-disk`, both worst cases, `clock-ahead`
   and, twice, `clock-behind`. The logs show up to 30 elections per domain, about one every 1.5 s, mostly in the busiest
   origin, with "Reconnecting to silent member" between them. The likely cause is that the 550 ms fetch timeout is fixed,
   so each new leader is deposed while it works off the backlog. Domains then answered nothing for 30 s, and holds remained
   for 12 and 29 s. The three of these runs that reached their audit had no violation. Every one of these scenarios
   passed at a lower load, which does not make the defect go away: a timeout that grows after short terms is untried.
2. **A paused or isolated leader stalled requests for the whole fault** (6.3 s, against 1 to 1.8 s afterwards). The stall
   was gone after a pull that included "Fix three election defects"; the cause was not isolated. The scenarios had passed
   nevertheless, because only refusals were checked. They now require answers while the fault lasts.
3. **The generator fed the storms.** It resent every call each 300 ms while a domain had no leader: 201,258 resends for
   36,129 calls. The timeout now grows with the call's age. It also polled every 20 ms for each call while no node was
   reachable, and took a stall of its own event loop for a silent node.
4. **`leader-kill` on the full federation failed (open).** At 3,000 calls/s on cold nodes, with other work on the machine,
   429s began in the first 10 s and the federation never caught up: for 90 s it confirmed about 1,400/s and refused
   about 1,000/s, mostly for `timeout`, while d35 reached term 61 and no other domain passed term 9. The scenario ended
   before its audit. An earlier attempt was stopped without a result after 170 s.

## Cost of the tools

- The generator, against servers in another process and with a history, used 48 us of CPU per request at 20,000/s: 33 in
  its four event loops, 8 for the history and 7 for the schedule. At 40,000/s and 60,000/s it fell behind, with only 1.3
  to 2.3 cores of the saturated machine. **60,000/s is not demonstrated**; by those figures it needs about 3 cores.
- Linux's scheduler autogroups give each session an equal share, and every node has its own session. On a saturated
  machine the whole generator therefore gets about the CPU of one node, which shows as generator lag.
- The audit checked 1,000,000 synthetic reservations with 5,000,000 charges, without HTTP and JSON, in 61 s of CPU and
  a 2 GiB heap.

## Holds beyond 10 s on an overloaded machine

At `d488aee` we ran 35 scenarios on `medium`, two at a time on 10 CPUs of a shared machine. Two failed: holds remained for 10.6 s in `wiped-disk` and for 10.3 s in `rolled-back-disk`.
Both audits were clean. Their p99 was 21 and 16 s, with 13,412 and 5,187 answers of 429, and domains without a fault held elections. In both, holds of the faulty node's domain
were about 6 s old when that node became the leader. We did not establish the cause, and changed nothing.

## The audit's special cases

| Case | What the audit does |
| --- | --- |
| Past capacity | Nothing: it checks from now on, because no listing has a link's earlier capacities. |
| Earlier terms, replacements and credits | It compares them only with what the customer was told. |
| A hold that is older than 10 s | It warns, since an unreachable domain may excuse the age. The hold is a violation if it outlasts 10 s of the audit. |
| A reservation that only a neighbour knows | It compares it with the total of the border's parallel links. |
| A link or site that the directory lacks | It accepts that for a released or ended reservation, if its carrier's changes list the removal or a restore may have lost them. |
| A domain that does not answer | It checks the others, apart from holds and pending requests, and exits with 2 unless it finds a violation. A carrier that all have removed, and that `cluster.json` lacks, is only skipped. |
| A reservation of such an origin, or of a customer whose last token was revoked | Nobody can list it. Its charges must match each other along the path, and it is counted in `unlisted_count`. |
| A refusal whose decision a restore has lost | It counts it in `lost_decision_count`, and exits with 1. A fault scenario tolerates it only outside the origin, for a request from the last 2 s before the loss. |

## Auditing a replaced disk

A node that has lost its disk is made the leader afterwards, so that the audit reads its state.

## The audit's checks

| Promise | Check |
| --- | --- |
| Capacity | At every instant, the allocations, the holds and all that any origin or history shows as confirmed fit each link's capacity. A replacement counts once with what it replaces. |
| Durability | Each domain of a confirmed path has its admit decision and its allocation. |
| Holds | Every hold and every pending request is resolved within 10 s, and no allocation is orphaned. |
| Charges | Each such domain has one charge with the document's amounts, and one credit per release. There are no others. The charge equals the price that the domain's terms give. |
| Idempotence | Every final answer in the history equals the origin's record, and no read is stale. |
