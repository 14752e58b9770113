# Compact calendars

## Problem

A reservation at distinct times took 440 bytes in the calendars: two links, two loads each, two AVL nodes each. 1.16 million of them exhausted
a heap of 512 MiB, also after a restart. A limit on live reservations stops that growth, but a directory that already holds them must still open.
The calendars were also 12% of a hot leader's time.

## Options

| Option | Verdict |
| --- | --- |
| One tree with a column for each load | About 150 bytes by estimate, but every caller names one of the two loads. Not built. |
| Committed load in a tree, holds in a list | Half the memory, but an exact total costs one query per hold, and a neighbour chooses that number. Not built. |
| **A B+ tree of `long` arrays for each load, a buffer of 32 additions, and an upper bound of the peak** | Chosen. A link that is far from full admits without reading a tree, and a cold node updates a tree once for 32 additions. |

Arrays grow by four elements and sparse neighbours are merged, so booking many and releasing most leaves no more per reservation.

## Figures

`CalendarBenchmark`, with C1, three alternating runs on a machine that other builds were using. Every start and end is distinct, which is the worst case.

| Reservations | Before | After |
| --- | --- | --- |
| 1,000,000: bytes each | 426 | 191 |
| 1,000,000: µs each | 20.7, 22.2, 26.5 | 19.0, 21.8, 17.7 |
| 10,000: µs each | 7.6, 4.6, 4.7 | 4.3, 4.2, 4.5 |

We had expected the time to halve too. In this loop it did not: an update sums up to 48 elements on each level. The gain that the buffer is meant for,
fewer cache misses per wake-up, does not show in a loop.

## The limit on live reservations

A domain admits one live reservation for each 384 bytes of its leader's heap, twice the worst case. One neighbour may have half of them and one
customer a quarter. With equal shares, one customer would use up its origin's share in the next domain, and so block that origin's other customers.

## On a real load

In a profile of 15 domains at 750 setups/s with C1 (`c2f2229`, five domains sampled), the calendars were 0.4% of the leaders' state threads and 1.1% of the
followers'. With the AVL trees of `92ab653` they were 1.5% and 2.3%, in one run each. On one transit leader with C2 at 28,600 setups/s (`d56da5a`), the tree was still 7.7% of the state thread.

So two changes were tried in a loop on one link with C2: 200,000 reservations, the best of six rounds, three alternating runs. In a kickoff, 20,000 feeds share a start.

| Variant | Kickoff, ns each | All times distinct, ns each |
| --- | --- | --- |
| Before | 439, 398, 445 | 3,823, 2,958, 3,519 |
| One change for a run of equal starts | 373, 349, 436 | 3,520, 2,784, 2,630 |
| **That, and a buffer of 128** | 306, 326, 259 | 3,413, 3,660, 2,409 |
| That, and a buffer of 256 | 261, 375, 250 | 3,039, 2,113, 2,491 |

128 was chosen, because a query must first empty the buffer, and 256 was no clear gain for a kickoff.

## A buffer of 1,024

Once the rest of a setup had become cheaper (flat-records.md), emptying the buffer was the largest cost of a saturated transit follower.
In `perf` profiles of `scripts/bench-transit`, one run each, it had 21% of a follower's state thread and 9% of the leader's with 128 additions,
and 9% and 3% with 1,024. The followers needed 6.4 and 6.5 µs per setup instead of 7.2 and 7.9. The leader's total was the same within the noise
of a busy machine. A buffer now takes up to 36 KB, so pruning frees it.
