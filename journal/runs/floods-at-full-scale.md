# Floods on the full federation

## Problem

flow-control.md had measured 15 domains beside their generator. Goodput was 69 to 105% against a goal of 90%, and a second customer's p99 0.5 to 1.3 s against 250 ms.
Nothing limited the rate of refusals, and `origin-flood-3x` exceeded one customer's live reservations.

## Method

The 240 nodes ran as JVMs with the flags of `cluster up` on four virtual machines of 8 vCPUs, and the generator on a fifth. Tunnels between the machines took about one core of each.
The scenarios' scripts ran **without their audits**, because `chaos` needs the nodes on its own machine. The hosts drifted: the same capacity run gave 3,000 to 5,900/s.
Each figure is one run unless several are listed. At 3,000 setups/s this layout has a p50 of 77 to 90 ms and a p99 of 138 to 167 ms.

"Capacity" is a closed loop with 4,000 open calls. It is a lower bound: a flood also fills the origins that the closed loop leaves idle, so goodput exceeds 100%.

## Results

| Scenario | Commit | Capacity/s | Goodput | Second customer, p50 / p99 ms | p99 after it, ms |
| --- | --- | --- | --- | --- | --- |
| `flood-3x` | d38394a | 5,132 | 119%; 109% until drained | 413 / 1,550 | 272 |
| `flood-10x` | eb85b4a | 5,802 | 125% | 508 / 1,675 | 163 |
| `origin-flood-3x` | eb85b4a | 4,969 | 89% | 269 / 909 | 272 |
| `origin-flood-10x` | eb85b4a | 3,546 | 97% | 260 / 608 | 1,655 |
| | d38394a | 4,785 | 84% | 249 / 883 | 1,090 |
| `burst` | d38394a | 5,929; 5,286; 5,210 | 0.86, 0.80 and 0.77 times the ideal time; no 429 | 241 to 350 / 939 to 1,340 | |
| Half of the cores taken | d38394a | About 2,450 | | The kickoff's own p99: 5,866, 6,378, 6,062 | |

eb85b4a stands for a build with that commit's queue and with tunable constants. No run refused a request. The first `origin-flood-10x` saw five elections, at two instants, in domains other than the origin;
the cause was not found. No node's peak RSS exceeded 680 MiB where it was read, and the heaps are capped at 512 MiB.

The `medium` preset of 12 domains, with its generator on one of these machines, ran three scenarios unchanged at d38394a, each with a clean audit:

| Scenario | Result |
| --- | --- |
| `origin-flood-3x`, with no flag | Goodput 106% of 4,456/s; second customer 192 / 353 ms; p99 of 38 ms a second later |
| `quote-flood` | Second customer 8 / 89 ms |
| `busy-machine` | p99 of 100 ms, against 86 ms before it |

## Options

| Option | Result | Verdict |
| --- | --- | --- |
| Target of 40 ms + the least round trip, and 4 requests always active | `flood-10x`: 4,250/s against 5,270/s; second customer 262 / 553 against 500 / 1,161 ms | Still twice the goal, for a fifth of the goodput. Not taken. |
| Target of 30 ms + the least round trip, and 4 requests | `origin-flood-3x`: 80%; second customer 185 / 342 ms | Misses both goals. Not taken. |
| A queue of four windows from the first 429 (eb85b4a) | After `flood-10x` a p99 of 986 and 163 ms, against 3,500 ms with the long queue. But `burst` took 0.84, 1.99 and 1.50 times the ideal time, because its retries were shed again. | Replaced |
| **The short queue only after 4.5 s of shedding** (d38394a) | In the model, a burst of 8 s of work ends within 9.6 s, where eb85b4a had left 493 of 8,000 open. The three real bursts ran on faster hosts and shed nothing, so they do not confirm it. | Taken |
| **A budget of refusals** (eb85b4a) | 100,000, then 100/s for each customer and origin. Only the model tested it. | Taken. The burst is large so that no race is slowed. |

## Why the second customer misses

It never waits in the origin's queue. Its time is two round trips through a saturated federation, and the windows hold each at 50 ms plus twice a least round trip that load inflates.
Priority inside a domain was not built: we expect it to gain little, because a signal waits for a processor and for replication rounds, and both are shared.

A flooded origin answered no 429 at all. Its state thread and its collector used a whole core between them, so the excess waited in the socket and in the client. The collector took 37%:
each young collection promoted nearly all of the 12 MiB, and a full collection of 180 ms followed every 12 s. A larger young generation for a busy node is the next thing to try.
