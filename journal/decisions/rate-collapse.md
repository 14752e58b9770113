# Why a burst above 27,000 setups/s collapsed

## Problem

From about 27,000 setups/s, some runs of 30 s fell to a p99 of seconds with 7 to 16 idle cores. Collections then took 100 to 400 ms, and the generator lagged.
**The main cause is the virtual disk, which slows down after 8 to 14 GB of new blocks.** A second cause is a shortage of processor time, which the collector amplifies. It remains.

## Method

The preset `jelvane` ran as native images on two 32-core virtual machines that ran nothing else, for 30 s after a preload of 80,000, with a new federation for each run.
Each second a script read `/proc/diskstats`, `/proc/stat`, `/proc/vmstat`, and the `schedstat` of every state thread and generator thread. It joined them with all logs of collections
and with the generator's latency by second. Windows and queue lengths were not sampled.

## The timeline

One run at 33,750/s with `-Xmx4g`, before the deadlines (`b978776a`). The hub's columns are its state thread.

| Second | p99, ms | Written, MB/s | Mean write, ms | Idle cores | Hub runs; waits, % | Collections of all nodes, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 12 | 170 | 723 | 0.6 | 6 | 65; 15 | 439 |
| 13 | 169 | 777 | 0.6 | 6 | 69; 11 | 405 |
| 14 | 395 | 675 | 1.1 | 7 | 67; 15 | 424 |
| **15** | 21,234 | **489** | **10.3** | 12 | 41; 11 | 349 |
| 16 | 23,069 | 509 | 7.2 | 10 | 44; 19 | 429 |
| 18 | 20,054 | 529 | 7.5 | 8 | 48; 20 | 1,049 |

All six runs on a disk without stolen time collapsed, each in the second in which a write's mean time rose from about 0.6 ms to between 4 and 10.
The long collections and the generator's lag came seconds later. No memory was reclaimed, and no allocation stalled.

| Variant, at 33,750/s unless stated | Second of the collapse | p99, ms |
| --- | --- | --- |
| None, at 30,000/s | 25 | 2,120 |
| A young generation of 2 GiB for the generator, as in all rows below | 16 | 12,263 |
| `targetDelayMs=1000`, so that windows hardly shrink | 15 | 18,334 |
| `minEntryIntervalMs=35` | 27 | 2,279 |
| `-Xmx4g` | 15 | 19,055 |
| Those three together | 16 | 13,279 |
| **On tmpfs** | None | **186** |

## The disk

Sixteen processes wrote 256 KiB at a time with `O_DIRECT` and `O_DSYNC`, on a third such machine.

| Pattern | MB/s |
| --- | --- |
| Overwriting 1 GiB for 30 s | 2,400 to 3,100 for 22 s, and never below 1,300 |
| Appending | 1,350 to 1,870 for 14 GB, then 410 to 580 for 4 s, and then each in turn |
| Appending again, half a minute later | About 1,700 for 5 GB, then 320 to 600 |

So the limit is on distinct blocks and not on bytes, and earlier runs use it up. We infer that the host throttles its dirty pages, which the guest cannot observe.
A run wrote 21 KB for each setup, and left 7 GiB of stores and 3 GiB of logs. Each log had three or four segments of 4 MiB, most of them ahead of or behind its content.

## Options

| Option | Effect | Kept |
| --- | --- | --- |
| LZ4 for entries from 4 KiB, on the leader | Entries have half the size. Writes fall from 700 to about 530 MB/s. It is 3.3% of the hub's state thread. | Yes |
| Segments of 1 MiB, and a checkpoint every 2 MiB of compressed log | The logs take 1.1 GiB instead of 2.9 | Yes |
| Zstandard at level 1 for the ledger's blocks | The stores take 6.0 GiB instead of 7.1, for 0.9 cores more | No |
| Kafka's own compression of batches | Not built. It needs a library that extracts native code or loads classes by reflection. | No |

The runs in their order, at 33,750/s. All had the deadlines, and deleted the log up to a checkpoint that all members held, which entry-cost.md later removed.

| Variant | Stolen cores | Mean write reached 4 ms | p99, ms |
| --- | --- | --- | --- |
| LZ4, small segments | 2 to 5 | No | 24,838 |
| Neither | 4 to 7 | Yes | 44,171 |
| LZ4 | 4 to 5 | Yes | 41,353 |
| LZ4, small segments, Zstandard | 3 to 4 | No | 35,553 |
| LZ4, small segments | 4 to 5 | No | 38,502 |
| Neither | 0 to 1 | No | 10,445 |
| LZ4 | 0 to 1 | Yes, in second 21 | 5,988 |
| LZ4, small segments, Zstandard | 0 | No | 518 |
| **LZ4, small segments** | 0 to 1 | No | **225** |
| LZ4 | 0 | Yes, in second 22 | 4,485 |
| LZ4, small segments, Zstandard, at 38,000/s | 0 | No | 671 |

The third column covers only the 2 to 8 seconds of each run that were printed, which include the start of its collapse. The disk slowed down in none of six runs with small segments, and in four of five without.
**One run met the target of 250 ms, so "every run" is not shown.** Small segments without LZ4 were not measured. The kept code also retains one more interval of log, about 2 MiB for each node,
and flushes as often as before, because a checkpoint counts the bytes before compression.

## What remains

- **The nodes use 23 cores at 33,750/s, or 685 µs for each setup,** and the generator 2. The hub's state thread runs for 70% of the time and waits for 10 to 20%, although 6 cores are idle.
  With 4 to 5 stolen cores, even 22,500/s collapsed.
- **The collector amplifies a delay.** A young collection copies the setups in progress, so the hub's pauses grow from about 40 ms a second to between 100 and 300 as the backlog grows.
  Promotion also fills the old generation, which shrinks the young one. Both show in the run without either change that collapsed on a fast disk, and in the last seconds at 38,000/s.
- The stores still write 7 KB of new blocks for each setup, or 230 MB/s. A longer burst will meet the disk's limit again.

## Wrong guesses

- Earlier runs on tmpfs had failed too, so we had ruled the disk out. They ran at 34,000 to 40,000/s, where the second cause suffices.
- We first took the limit for one of bytes per second. LZ4 alone lowered those by a quarter, and did not prevent the collapse.
