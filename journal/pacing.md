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
the machine. The first 2.5 ms do not count, so a group with fast rounds does not pause at all. A group whose members are 6 ms or
more apart pauses the full 10 ms for nothing; set `bwbroker.pacingPercent=0` there. That cost was not measured. Other factors and limits
were not searched either.

## What went wrong

The first rule counted the 25 ms that a paused follower delays one commit as a slow round, and slowed the following entries; a
replication test caught it. A sample may now exceed the average by only half. That change shifted the timing of the starvation test,
which then showed an election in a group of two: the timeout factor had decayed between two long stalls. Long stalls now weigh more once a
member lags.

The benchmarked rule paused twice the round time beyond 1 ms. That still slowed healthy groups enough to fail the same replication test in
some JVMs, so it is now three times the excess over 2.5 ms. The pause is about the same from a 5 ms round on; the kickoff was not measured again.
