# Pacing of log entries

## Problem

An entry costs about 2 ms of CPU across a domain's nodes, and two or three syncs, however few records it has. With one entry in flight
and no pause, replication takes whatever CPU and disk are free. Signals then queue for a core at each of their 12 to 24 hops, which costs
more than a few longer rounds would (roofline.md). But a fixed pause would slow a domain that has its machines to itself.

## Options

Kickoff p99 in ms on the full federation, three alternating runs each. Compare within a pair only.

| Version | Option | Runs |
| --- | --- | --- |
| First | No pause | 224, 301, 379 |
| First | At least 8 ms between entries (with earlier compilation and longer lazy batches, not separated) | 189, 203, 236 |
| Shorter paths | No pause | 104, 128, 143 |
| Shorter paths | **A pause of twice the recent round time, at most 10 ms** | 63, 67, 87 |

Two of the three runs without a pause met a busy host. The pair of runs on a quiet host gave 104 against 63 and 67.

A round is slow exactly when the disk or the processors are contended, so its duration is a usable signal, and it needs no knowledge of
the machine. The first 2.5 ms do not count, so a group with fast rounds does not pause at all. A group whose members were 6 ms or
more apart paused the full 10 ms for nothing, so the rule now counts from the group's fastest round instead.

## What went wrong

The first rule counted the 25 ms that a paused follower delays one commit as a slow round, and slowed the following entries; a
replication test caught it. A sample may now exceed the average by only half. That change shifted the timing of the starvation test,
which then showed an election in a group of two: the timeout factor had decayed between two long stalls. Long stalls now weigh more once a
member lags.

The benchmarked rule paused twice the round time beyond 1 ms. That still slowed healthy groups enough to fail the same replication test in
some JVMs, so it is now three times the excess over 2.5 ms. The pause is about the same from a 5 ms round on; the kickoff was not measured again.

## A fixed interval beats the pause

An experimental build read its settings from shared memory. One burst of several minutes switched between the variants every 3 s in random
order, and the first second of each turn was dropped. That removes the host's drift, which had hidden every earlier difference. Cells are
geometric means of the per-second p50 and p99 in ms, with two rounds; the columns are different hosts, with 7 and 6 turns a variant.

| Variant | Host 1 | Host 2 |
| --- | --- | --- |
| Pause of 300%, at most 10 ms | 39 / 67 | 34 / 57 |
| 150% | 45 / 84 | |
| 300%, at most 25 ms | 39 / 66 | |
| 500%, at most 30 ms | 39 / 66 | |
| Interval of 8 ms, no pause | | 30 / 53 |
| Interval of 10 ms | | 29 / 49 |
| Interval of 10 ms, the first three entries free | | 29 / 50 |
| Interval of 12 ms | | 30 / 47 |
| Interval of 15 ms | | 35 / 51 |
| **Interval of 10 ms, and the pause up to 25 ms** | 33 / 57 | 28 / 44 |
| Interval of 14 ms, and that pause | 36 / 57 | |
| Interval of 800% of the excess, at most 11 ms | | 34 / 55 |
| The same, counting from 0.5 ms above the fastest round | | 30 / 47 |
| Leaders sleep 0.5 ms between reads, to batch signals | 48 / 84 | |
| The same with 1.2 ms | 49 / 74 | |
| Followers apply every 1 s instead of 300 ms | 38 / 66 | |
| A lazy follower is promoted after 100 ms instead of 25 | 41 / 73 | |

We had expected more gain in the adaptive pause to do the same job. It cannot: it only starts once rounds are slow, so it settles at a
contended machine, and it pauses longest in the domains that are already the slowest of their paths. The adaptive interval from 0.5 ms came close,
but would engage on any jitter. The launcher knows the cause, the number of nodes per core, so it sets the interval, and the pause remains for
contention that it cannot know of. A node on its own machine has no interval.

On separate machines the pause still engaged on ordinary jitter, and cost 6 ms at the median (separate-machines.md). The allowance is now 2.5 times the
fastest round, which is the same where that takes 1 ms. It was not measured there again.
