# The sustained rate is far below the capacity

## Problem

At `e9f1444` a closed loop of 200,000 setups reached 21,000 to 24,400/s, but an open loop of 20,000/s for 30 s had a p99 of 8.6 s on only 19.6 cores. The suspects were
credit (credit.md), the hub's removed flags, the zeros for new log segments, and the pacing curve (all in pressure-pacing.md). None of them was the cause; see [The causes](#the-causes).

## Variants

The preset `jelvane` as native images on an otherwise idle 32-core virtual machine, for 30 s after a preload of 80,000. Credit is `c2fe2f5`, and windows is that commit with the change that became `da63265`.
Each row is one run. **Steal time reached 8 cores, so the rows cannot rank the variants.** The hub's flags are `-Xmn96m -Dbwbroker.ioThreads=true` on `d01`. A sparse segment has only its last block written.

| Flow control | Variant, at 20,000/s | p50, ms | p99, s | Cores | Highest I/O pressure |
| --- | --- | --- | --- | --- | --- |
| Credit | None | 457 | 18.8 | 16.9 | 76% |
| | Hub's flags | 764 | 23.6 | 16.7 | 78% |
| | Sparse segments | 1,687 | 28.2 | 18.9 | 33% |
| Windows | None | 244 | 14.4 | 18.1 | 77% |
| | Hub's flags | 1,862 | 37.9 | 13.9 | 80% |
| | Hub's flags and sparse segments | 318 | 18.7 | 15.3 | 83% |
| | `-Xmn64m` on all nodes | 873 | 21.7 | 15.9 | 84% |
| | `maxEntryIntervalMs=20`, `maxInFlightEntries=2` | 1,672 | 31.9 | 18.3 | 78% |
| | None, at 18,000/s | 271 | 18.6 | 16.3 | 82% |

Every request was confirmed in the end, without an election. In eight of the nine runs, `some` of `/proc/pressure/io` rose from about 40% to about 80% during the burst. At the same time
the writes fell from 500 to 800 MiB/s to 300 to 500, and the idle cores rose from about 8 to 14. So the disk became slower, either because the host throttles it or because the kind of I/O changes,
for example with checkpoints. We did not tell these apart. The ninth run failed without that rise, so the disk is not the only limit.

The sampler of the state threads read each process's initial thread, which used no CPU time. So the hub's state thread was not measured, and remains a suspect.

One untested idea: the CPU pressure falls to about 25% during such a stall, so the pacing rule shortens its delay when the disk is slowest. Pacing by the I/O pressure too might help.

## The runs at `3f2a548`

They ran in this order on another such machine, with at most 0.23 cores of steal time. The script was `scripts/bench-capacity` with another choice of rates: 2,500/s more after a pass, and 2,500/s less after a failure.
The time limit ended the last run before its second rate, which would have been 12,500/s.

| Commit | Start, s | Kickoff p50 / p99, ms | Cores | PSS, MiB | Capacity, setups/s | CPU per setup, µs | Sustained rate: p99 in ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `afa51d9` | 4.7 | 21.8 / 31.0 | 12.97 | 15,924 | 13,261 | 1,715 | 10,000: 392; 7,500: 66 |
| `3f2a548` | 5.1 | 24.7 / 30.6 | 10.19 | 15,601 | 22,205 | 1,013 | 15,000: 108; 17,500: 15,319 |
| `afa51d9` | 4.6 | 21.6 / 30.8 | 12.38 | 15,921 | 15,584 | 1,597 | 7,500: 57; 10,000: 157 |
| `3f2a548` | 4.9 | 24.5 / 32.6 | 10.10 | 15,577 | 24,063 | 960 | 17,500: 18,039; 15,000: 6,566 |
| `afa51d9` | 4.9 | 23.2 / 37.9 | 13.70 | 15,919 | 14,943 | 1,675 | 10,000: 212; 12,500: 128 |
| `3f2a548` | 4.4 | 23.9 / 29.0 | 9.23 | 15,583 | 24,005 | 956 | 15,000: 946 |

The four failures of `3f2a548` began after 245,000 to 390,000 setups of the burst. The capacity run has only 200,000.

## The causes

We sampled every thread's run and wait time, the disk and the page faults each few seconds, and logged the collections. **The three virtual machines had 0 to 22 cores of steal time,
and every figure here is one run of a few seconds, so no change has a reliable gain by itself.** final-runs.md has the alternating runs of all of them together, at `87d2f4dd`.

| Finding at `0a631325` | Evidence | Change |
| --- | --- | --- |
| **A full entry waited for the pacing delay.** The hub could replicate only 256 KiB per delay, so more load lowered its limit. | At 22,000/s, fixed delays of 30, 40 and 50 ms gave a p99 of 150, 1,246 and 2,814 ms, with 8, 11 and 16 idle cores. | Full entries leave at once, up to three in flight. |
| **Each collection promoted the setups in progress.** | The hub collected four times a second for 25 to 50 ms, and promoted about 7 of 32 MiB each time: 1.2 GiB in 50 s. A heap of 512 MiB thus fills after about 300,000 setups, which is when the runs above failed. | The young generation follows the allocation rate, in a heap of 1 GiB. |
| New pages cost about 1.4 cores. | 200,000 page faults a second, from promotion, large arrays and memtables. | Huge pages, chunks of 2 MiB, and a malloc that keeps its pages: 7,000 to 22,000 a second. |
| The disk slows down after about 8 GB of new blocks. | `dd` fell from 3.0 to 1.0 GB/s. Checkpoints every 3 MB lowered the late writes from 640 to 430 MB/s. | Early checkpoints while no member lags, and LZ4 at each flush. |

The image's `targetDelayMs` of 125 became the default of 50 plus three pacing delays.

### What limits it now

The hub's state thread runs for half of the time, and waits for a processor for 40%, although six cores stay idle. These closed-loop turns of 3 s at `0a631325` tried to shorten that wait.

| Variant | Setups/s | Verdict |
| --- | --- | --- |
| None | 17,300; 15,500; 17,600; 15,100; 13,100 | |
| The hub at nice -10 | 21,300 | Needs privileges |
| A core for the hub's process | 14,200; 13,200 | Worse |
| CPU sets of 4 or 8, assigned in turn | 19,500; 15,900 | Within the noise |
| Sets of 4, balanced by each node's measured load | 24,400; 19,500 | Needs the workload in advance, and a failover unbalances it |
| Whole domains in sets of 4 or 8, balanced likewise | 18,500; 20,800; 21,600 | Needs the workload in advance |

A node that moves itself between CPU sets might gain a quarter. It was not built. Beyond that the CPU per setup is the limit. A leader's profile is flat: about a third is the origin's
HTTP call, a third the signals, 12% Raft with applying, and 14% socket calls.

### Wrong guesses

- We blamed the disk for a round. Early checkpoints alone left the p99 at 20,000/s at 29 s.
- We took the hub's idle time under long delays for a limit of the windows. It was the size of an entry.
- One experiment ran on JVMs because the image had failed to compile. With C1 they reached 20,000/s, as much as the image, which pointed at the image's collector and pages.
