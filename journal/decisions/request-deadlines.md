# One time budget for a setup's three rounds

## Problem

A kickoff's typical setup took 31 ms, of which about 22 were the pacing delay, paid in each of three rounds ([where the time goes](../runs/where-the-time-goes.md)). A shorter delay costs entries, and an entry
costs 0.8 ms of CPU and eight disk requests. So the question is which rule gives the lowest p99 for a given number of entries.

## Design

- Each record is due at a share of one budget that counts from its request's arrival: holds at 40%, commits at 80% and the confirmation at 100%. Time that an early round has saved lets the next one collect more records,
  and a request that has met a stall skips the remaining waits. The arrival time is already in every attempt, so no format changes.
- The origin acts on `COMMITTED` before its decision is durable. The confirmation follows the decision in the same log, and every answer waits for that. `model/origin.pml` now has this order.
- The budget is five thirds of the pacing delay plus twice the domain's recent round. A slow disk or busy host thus moves the deadlines later, which lowers the entries. Fixed deadlines would do the opposite: every record would be overdue, and leave at once.
- No record waits longer than the pacing delay, so an idle machine adds nothing, and an origin whose clock is ahead costs what it did. One whose clock is behind, or a long path, makes its records leave at once.
- Near saturation even an overdue record waits, and from a delay of 20 ms the deadlines have no effect.

## Options that lost

| Option | Why |
| --- | --- |
| Count from the local arrival of `HOLD`, which needs no clocks | Not built. A stall upstream would shift every later deadline instead of being absorbed. |
| Learn each origin's typical age at each round, as a jitter buffer does | Not built. It would cancel clock offsets, but needs a table, and one overdue record still decides its entry. |
| A floor that grows with the share of overdue records | Not built. The floor makes later rounds overdue, so it could stay at the old rule. |
| Microseconds instead of milliseconds | We expected 1 ms. The model below shows 0.2 ms for a jitter of ±1 ms. |
| Earlier deadlines further from the origin | 0.6 ms for 2% more entries in the model, which is what a smaller budget gives too |
| A least delay of 2 ms | No gain in the runs below |
| Waves, pacing by the rate of records, inline syncs | They lost in prototypes on `4c695a28`. Simultaneous syncs lengthen a round from 1.6 to 3 or 4 ms. |

## A model

An event simulation of 9,000 setups on the preset's topology, with log-normal rounds of 1.6 ms and hops of 0.25 ms, and no CPU or disk limit. It omits the entries of background work, about 500 a second.

| Deadlines of hold, commit and confirmation, ms | p50 | p99 | Entries/s |
| --- | --- | --- | --- |
| None: 9 ms in each round | 30.5 | 38.1 | 4,800 |
| 7.2, 14.4, 18 | 19.8 | 22.8 | 7,490 |
| The same with a jitter of ±1 ms; ±2 ms | 19.8 | 23.0; 23.1 | 7,500; 7,590 |
| 6, 13, 18 | 19.6 | 22.1 | 7,850 |
| 8, 15.5, 18 | 20.1 | 23.5 | 7,240 |
| 8, 15.5, at once | 19.6 | 23.7 | 7,670 |
| 7, 16, 19 | 20.9 | 23.9 | 6,980 |

The shares hardly matter. **Without any stall, 23 ms needs 2,500 more entries a second than 38 ms,** or two cores. No pacing rule avoids that, so the rest must come from cheaper entries and wake-ups.

## The deadlines by themselves

`9c994249` has the switches. These runs precede [cheaper entries](entry-cost.md) and [huge pages](huge-code-pages.md). They used the preset `jelvane` as native images on 32 AMD EPYC cores, with a new federation
for each run, 80,000 preloaded, and the second of two bursts of 4 s at 3,000/s. Every request was confirmed, without an election. Cells are p50 / p99 in ms / cores; * marks 0.9 to 3 cores of steal time.

| Budget, besides two rounds | Runs | Entries/s |
| --- | --- | --- |
| The old rule | 30.6 / 38.6 / 10.2; 30.7 / 38.4 / 10.3; 31.5 / 44.6 / 10.9 | 5,400 |
| 15 ms | 20.8 / 35.1 / 12.7; 20.2 / 28.4 / 12.6; 21.6 / 52.2 / 12.8 | 7,600 to 7,800 |
| 12 ms | 37.9 / 76.9 / 14.5*; 18.8 / 35.5 / 13.2; 18.7 / 28.4 / 13.4 | 7,700 to 9,000 |
| 12 ms, shares of 30 and 75% | 22.7 / 48.5 / 14.3*; 24.6 / 85.6 / 14.5*; 18.5 / 32.0 / 13.4 | 8,300 to 9,400 |
| 12 ms, a least delay of 2 ms | 21.6 / 66.4 / 13.9*; 21.5 / 56.3 / 14.0; 19.4 / 32.8 / 13.3 | 8,200 to 8,700 |
| 9.5 ms | 17.7 / 32.3 / 14.5; 18.9 / 34.0 / 14.4; 18.7 / 30.3 / 14.5 | 9,800 to 10,000 |

The medians follow the model. The p99 does not: at 60,000 requests a second the shared disk is near its limit, and each stall takes long to drain. The first burst after the preload had a p99 of 30 to 63 ms,
and of 55 to 100 with the old rule.

## With cheaper entries and huge pages

One run each on 32 Intel cores with a faster disk, beside a few cores of other work. Cells are both bursts. The load was at the knee of the pacing curve, so the delay was probably below 9 ms at times.

| Budget, besides two rounds | Bursts | Entries/s |
| --- | --- | --- |
| The old rule | 27.1 / 34.7 / 7.3; 26.9 / 32.2 / 7.0 | 5,900 |
| 2 delays, twice | 19.6 / 23.7 / 7.5; 19.0 / 22.8 / 7.5; 20.0 / 24.0 / 8.2; 20.0 / 23.9 / 8.9 | 7,300; 6,900 |
| 2 delays, a young generation of 96 MiB | 18.8 / 21.9 / 7.2; 19.0 / 22.3 / 7.9 | 7,400 |
| 2 delays, sockets read at most every 0.3 ms | 20.1 / 24.8 / 9.0; 20.0 / 23.5 / 8.9 | 7,200 |
| **5/3 delays** | 16.7 / 20.0 / 8.1; 16.3 / 19.4 / 8.3 | 8,300 |

The p99 is the main goal, so the budget is 5/3 delays. The larger young generation may gain 1 ms, which is within the noise, and would cost up to 17 GiB.

## The curve and the budget in use

The delay follows the *processor load*: the share of the machine's processor time that other processes use. A leader reads it from
Linux's `/proc`, four times a second, and sooner when a burst begins. The delay is interpolated between these values.

| Load | Up to 15% | 22% | 55% | 80% | 100% |
| --- | --- | --- | --- | --- | --- |
| Longest delay of an entry | 0 | 9 ms | 10 ms | 32 ms | 40 ms |
| Least time between two reads of the sockets | 0 | 0 | 0 | 2.2 ms | 3 ms |

A setup's three rounds share one *budget*, of five thirds of the longest delay plus twice the domain's recent round. Its holds are due at 40% of the budget after its arrival, its commits at 80%, and its
confirmation at the end. An entry leaves when its first record is due. In a kickoff on 32 cores the budget is about 18 ms.
An overdue record leaves at once, and an origin whose clock is ahead costs the longest delay.

From a load of about 66% every entry has the longest delay, and a leader reads its sockets less often, so that each wake-up handles more messages.
That adds up to 180 ms to an answer.
