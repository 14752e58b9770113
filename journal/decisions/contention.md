# Contention for the last capacity

## Problem

Hundreds of requests each hold part of a path and block the others. The goals: no request is refused that would have
fitted, and the last answer comes within 250 ms, or 600 ms at 10 ms a hop.

## Earlier figures, from an event model

These come from a model that was written before the product: 400 racers on a ring of six links, a 12 ms replication
round, 20 seeds. Cells give capacity sold, false refusals and the median time to the last answer.

| When only holds are in the way | 0.5 ms a hop | 10 ms a hop |
| --- | --- | --- |
| Refuse | 74%, 85, 60 ms | 0%, 400, 36 ms |
| Wait | 4%, 400, 4,012 ms | 0%, 400, 4,012 ms |
| Backoff | 91%, 0, 1,451 ms | 91%, 0.1, 3,299 ms |
| Wait-die | 90%, 0, 800 ms | 92%, 0.1, 4,008 ms |
| Wound-wait | 89%, 0, 676 ms | 84%, 21, 4,058 ms |
| Priority with local revocation | 89%, 0, 668 ms | 89%, 0, 2,040 ms |
| Backoff with probe | 91%, 0, 131 ms | 91%, 0, 812 ms |
| Priority with probe | 89%, 0, 135 ms | 89%, 0, 409 ms |

Ordering was expected to be the answer, but most of the speed came from the probe. So the last two were built.

## The production broker in virtual time

`ContentionBenchmark`: 400 requests of 2 to 8 Gbps within 20 ms, paths of two to four links in both directions, 20 Gbps
on each scarce link, 100 seeds a row. `RING` has six scarce links and fixed paths, `ROUTED_RING` lets the origin route,
and `ONE_LINK` has one scarce link. Virtual time charges nothing for CPU, and replication is the abstract back end.

| Shape | Hop ms | Round ms | Policy | Sold | False refusals | Timeouts | Last answer ms: median | p90 | max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| RING | 0.5 | 2 | BACKOFF | 93% | 0 | 0 | 44 | 52 | 74 |
| RING | 0.5 | 2 | PRIORITY | 92% | 0 | 0 | 43 | 60 | 70 |
| RING | 0.5 | 12 | BACKOFF | 93% | 0 | 0 | 105 | 114 | 119 |
| RING | 0.5 | 12 | PRIORITY | 92% | 0 | 0 | 144 | 201 | 232 |
| RING | 10.0 | 2 | BACKOFF | 93% | 0 | 0 | 440 | 559 | 733 |
| RING | 10.0 | 2 | PRIORITY | 92% | 0 | 0 | 353 | 437 | 483 |
| RING | 10.0 | 12 | BACKOFF | 93% | 0 | 0 | 486 | 606 | 770 |
| RING | 10.0 | 12 | PRIORITY | 92% | 0 | 0 | 455 | 575 | 760 |
| ROUTED_RING | 0.5 | 2 | BACKOFF | 94% | 0 | 0 | 44 | 54 | 62 |
| ROUTED_RING | 0.5 | 2 | PRIORITY | 91% | 0 | 0 | 43 | 59 | 68 |
| ROUTED_RING | 0.5 | 12 | BACKOFF | 93% | 0 | 0 | 98 | 106 | 110 |
| ROUTED_RING | 0.5 | 12 | PRIORITY | 91% | 0 | 0 | 134 | 177 | 216 |
| ROUTED_RING | 10.0 | 2 | BACKOFF | 93% | 0 | 0 | 543 | 697 | 833 |
| ROUTED_RING | 10.0 | 2 | PRIORITY | 91% | 0 | 0 | 352 | 507 | 668 |
| ROUTED_RING | 10.0 | 12 | BACKOFF | 93% | 0 | 0 | 593 | 769 | 947 |
| ROUTED_RING | 10.0 | 12 | PRIORITY | 91% | 0 | 0 | 455 | 629 | 823 |
| ONE_LINK | 0.5 | 2 | BACKOFF | 98% | 0 | 0 | 29 | 31 | 32 |
| ONE_LINK | 0.5 | 2 | PRIORITY | 98% | 0 | 0 | 28 | 29 | 29 |
| ONE_LINK | 0.5 | 12 | BACKOFF | 98% | 0 | 0 | 101 | 103 | 104 |
| ONE_LINK | 0.5 | 12 | PRIORITY | 98% | 0 | 0 | 57 | 74 | 97 |
| ONE_LINK | 10.0 | 2 | BACKOFF | 98% | 0 | 0 | 191 | 192 | 192 |
| ONE_LINK | 10.0 | 2 | PRIORITY | 98% | 0 | 0 | 168 | 178 | 215 |
| ONE_LINK | 10.0 | 12 | BACKOFF | 98% | 0 | 0 | 241 | 242 | 242 |
| ONE_LINK | 10.0 | 12 | PRIORITY | 98% | 0 | 0 | 198 | 210 | 255 |

## What was tried

Median / p90 / maximum in ms for `RING` with a 12 ms round, each change by itself:

| Change | Backoff, 0.5 ms | Priority, 0.5 ms | Backoff, 10 ms | Priority, 10 ms |
| --- | --- | --- | --- | --- |
| First version: a probe every 20 ms | 107 / 119 / 131 | 159 / 221 / 262 | 555 / 702 / 843 | 454 / 588 / 775 |
| Backoff: half the window. Priority: hold again at once after `BUSY` | 108 / 117 / 124 | 159 / 211 / 266 | 563 / 696 / 858 | 453 / 638 / 800 |
| A probe every 5 ms | 105 / 114 / 119 | 144 / 201 / 232 | 486 / 606 / 768 | 455 / 575 / 760 |
| **5 ms, growing to 20 ms after 2 s** | 105 / 114 / 119 | 144 / 201 / 232 | 486 / 606 / 770 | 455 / 575 / 760 |

The guess that the backoff window was too long was wrong. Holding again at once did help priority on one link (198 / 198 /
218 ms against 198 / 218 / 270 at 10 ms a hop), but not on the ring, and was dropped. The growing interval keeps the gain
of 5 ms without quadrupling the probes that wait behind a stalled hold.

## Choice

Priority is the default. It has the lower median in every row but two, and it serves requests in order of arrival. It sells
one to three points less of the ring, and loses about 40 ms where a round takes much longer than a hop.

Both policies meet 250 ms in every seed, and 600 ms at the median. Neither meets 600 ms in every seed on the ring: the
worst is 823 ms for priority and 947 ms for backoff. The CPU cost of the priority queue, which is scanned after each
commit or abort, and of the more frequent probes has not been measured on real processes.
