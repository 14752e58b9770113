# Stored calendars, and a backup of any size

## Problem

A start decoded the hold of every live allocation, and inserted it into two trees for each link. A restart of all nodes took 1.7 s with 250,000 live reservations, 7.5 s with 1 million and 33 s with 5 million, on the native image.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| Write each calendar whole at a checkpoint | 160 MB and an unbounded turn with 5 million distinct times |
| Write the changed pages of the trees | A random time changes one page for each setup. The leader's trees also have entries that are not durable, and the overlaps. |
| A row for each link and time | A read and a write of the store in each commit |
| Let a background thread derive a checkpoint from the ledger | It decodes every hold again: 6.6 µs of the 60 µs that a hub spends on a setup |
| Load a link on first use | An unbounded turn |
| **Append the changes, and sum them in sorted runs** | Chosen |

## Design

`LoadIndex` sees each commit and each freed allocation when the ledger does, so it has only durable changes, and a reverted entry never reaches it. Holds and overlaps are loaded from their own rows, as before.

- A link's changes sum to 0, so the load at the horizon is minus the sum of the later ones. A start therefore reads only the periods ahead, and needs no row for the past. Old rows stay, so a horizon can move back.
- The open list has at most about 4,096 changes, which bounds a turn. If summing halves it, it stays open, so feeds that share their times add few rows.
- A start sorts one period at a time with a radix sort, and builds each tree from the left in linear time.
- The index covers the allocations that end after a stored time. That is infinity for a store of an earlier format, and one scan lowers it to the horizon. The same code serves a horizon that later moves back beyond it.

Runs are never merged. A reservation that is released in a later run thus costs a start twice as much as a live one, until its time has passed.

## Measurements

`StoreBenchmark 600000 SPREAD` with C1, three pairs of runs, at a load average of 50 to 80 on 32 cores. "Before" has the two calls of the index removed, so its start scans the allocations and also builds the index.

| | Starts within 200 s, ends within 3 hours | Starts over a year |
| --- | --- | --- |
| Load the state, before | 1,378 to 2,001 ms | 2,614 to 2,899 ms |
| After | 87 to 132 ms | 282 to 316 ms |
| Apply a setup, before | 2.8 to 4.7 µs | 7.7 to 11.5 µs |
| Added by the index, mean | 0.5 µs | 0.8 µs |
| Bytes of a setup, before and after | 415, 417 | 443, 455 |

`scripts/bench-long-life --calendar` books 5 million reservations at distinct times on two links of the origin, and kills its three nodes. The time runs until the retry of a request gets its 201.

| Flags | Load average | Restart |
| --- | --- | --- |
| `cluster up` with `-Xmx2g` | About 55 | 3.6, 3.8 and 4.7 s |
| The same with 20,000 reservations | About 40 | 2.1 to 2.3 s |
| The same with 5 million | About 300 | 5.4 s |
| `bwbroker node` | About 300 | 9.1 and 9.4 s |

Loading those 20 million changes took 2.7 to 3.1 s of the thread's time with either set of flags, at a load average of 87. About a third of the samples were in the sort. No quiet run was made.

## Backups

The limit of 15 minutes for a listing no longer applies to a backup. A minimum rate was considered instead, but the 30 s for each chunk already are one.

Verifying and restoring loaded the calendars, so they needed a node's heap. They now load the state without them.

The first backup of the 5 million ran at 7 MB/s. The guess was the command's JSON parser, but five of six stack samples of the node were in `WriteBuffer.collectChanges`: each chunk of 64 KiB sorted the snapshot's megabyte of buffered changes again. A snapshot now sorts them once, which a resync shares.

With `-Xmx128m`, `carrier backup` then wrote and verified 4,735 MiB in 555 s, and `carrier restore` filled three nodes in 365 s, at a load average of 90 to 300. The restored calendars had the same count and peaks.

## The rows of the load index

Each commit or release adds its changes of load to a list. A full list is sorted, summed, and stored with one row for every
12 days that it touches, and a start reads only the rows ahead.
