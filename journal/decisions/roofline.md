# What limits a kickoff on one machine

## Problem

The first complete version answered 3,000 setups/s with a p99 of 224 to 379 ms (three runs) and kept 26 to 28 of 32 cores busy. The
queueing model of the design had predicted 41 ms, because it charged nothing for CPU. We expected the disk to be the limit. It was not.

## Rooflines

A setup in the preset crosses 5.04 domains, so it needs 16 signals and about 10 log records.

| Resource | Limit | Needed at 3,000 setups/s |
| --- | --- | --- |
| Disk | 26,500 syncs/s (earlier measurement) | 72,000/s with one entry per record and a majority syncing; so entries must be shared about three ways |
| Network | Loopback, no limit in sight | 48,000 signals/s, on a serial chain of 12 to 24 |
| CPU with warm caches | 32 cores | About 5 cores: 1.8 ms per setup, measured with large batches |
| CPU with cold caches | 32 cores | 70 to 140 cores: 24 to 48 ms per setup, measured at 50 to 100 setups/s, where nothing is batched |

## Why a wake-up is so expensive

A profile of all nodes was flat: 57% compiled Java, 20% kernel, 16% the JVM itself, and no method above 1.2%. Trivial methods such as
`ArrayList.get` were among the top ones, which points at instruction misses. A pointer-chasing loop on these virtual machines measured:

| | Quiet host | Busy host |
| --- | --- | --- |
| Load from a 4 MiB array | 19 ns | 156 to 225 ns |
| Load from a 256 MiB array | 222 ns | 230 to 448 ns |
| First touch of a 4 KiB page | 2.3 us | 2.8 to 3.7 us, and up to 50 us under load |

The L3 cache is shared with other tenants, and each of the 240 JVMs has its own copy of the compiled code. So a node that wakes up
fetches its code and data from DRAM, one miss at a time: 300 to 700 us for work that takes 30 us in a loop.

The machine then settles where queueing for a core makes batches large enough to fit. A model of that matches the measurement. Let
*a* be the CPU time to wake every leader once for signals (60 x 0.45 ms), *b* the time for one entry in every domain (60 x 2.1 ms), *n1*
and *n2* the number of each that a setup waits for (17 and 4.5), and *C* the cores left after per-setup work (22). The best split of
*C* gives a median of (sqrt(*a n1*) + sqrt(*b n2*))^2 / *C* = 94 ms; we measured 101 to 131 ms with pacing. So latency is proportional to
the cost of a wake-up, and only a smaller path through the code, or fewer wake-ups, lowers it.

## What was tried

The flag experiments ran on 8-core machines with a quarter of the federation (15 domains, 750 setups/s), once each. The same
configuration varied by a factor of two to three with the host's other tenants, so only large effects are visible.

| Change | Result |
| --- | --- |
| C2 | Worse for the first two minutes (p50 200 to 270 ms against about 95), because the compilers take the CPU. With lower thresholds it reached 55 ms after two minutes. A kickoff does not wait for that. |
| Transparent huge pages | No gain. The loop above is no faster with them either, so the host probably maps 4 KiB pages. |
| Pinning each node to a core | Worse: p99 461 ms against 264 ms. |
| More C1 inlining, denser code alignment | No visible change. |
| Netty: pooled allocator, no recycler, no leak or bounds checks | Under 10% each, within the noise. |
| A large heap | One run was three times faster, and we briefly believed it. Four repeats showed that its host had been quiet. |
| A pause between entries, and early compilation | p99 median 203 ms against 301 ms on the full federation, three runs each. See pacing.md and cold-start.md. |
| Bypassing Netty's pipeline for peers | 12% of all CPU. See peer-io-path.md. |
| A shorter replication path | See replication-cost.md. |
| One scheduler session for all nodes | Linux had given each node its own scheduler group, and so the load generator 1/241 of the machine. Its p99 lag fell from 8 to 14 ms to 1.4 ms (different machines, not alternated). |

## Measuring small effects

Those experiments could not see less than a factor of two. A better method gives each of 5 or 10 variants every fifth or tenth *domain* of one
federation, and compares the CPU time of their threads with that of the same domains in a uniform run. All variants then meet the same host,
and equal variants agreed within 2% for leaders and 5% for followers. CPU at 3,000 setups/s, relative to C1:

| Variant | Leaders | Followers | Cost |
| --- | --- | --- | --- |
| **Huge pages** | 0.94 | 0.97 | 3% more memory. So the earlier "no gain" was wrong. |
| C1 inlines up to 60 or 100 bytes | 0.97 to 1.0 | 0.96 to 0.98 | 50% more compilation, 3 to 15% more memory |
| Dense code alignment; Netty without bounds checks | 1.03 | 1.1 | |
| A young generation of 40 MiB | 1.0 | 1.0 | 22% more memory |
| `FastThreadLocalThread`, early compilation of loops, and rows serialized on the state thread | 1.0 | 1.0 | Background threads 0.8 (history-store.md) |
| Tiered C2 | 0.93, falling to 0.78 after 80 s | 1.15 | Still compiling on 13 cores after 80 s |
| C2 with the AOT cache's profiles | 0.77 | 0.95 | 13 s of compilation per leader and 5 s per follower; 27% more memory |
| The same with less inlining and no loop optimization | 0.82 | 0.98 | 5 s and 2 s; 13% more memory |
| C2 without C1 | 0.62 | 0.75 | 13 s and 7 s, interpreted meanwhile |

C2 is the largest lever that is left, but even its cheapest form needs 700 s of CPU, which is 22 s of the whole machine, during the first load
after a start. A federation that runs for hours can use
`BWBROKER_NODE_OPTS='-XX:TieredStopAtLevel=4 -XX:-AOTReplayTraining'`, which is the row *Tiered C2*.

Scheduling classes, switched on a running federation, three turns each, gained nothing beyond the noise of 25%: `SCHED_IDLE` or `SCHED_BATCH` for
background threads, 0.5 ms slices for state threads, and separate cores for leaders and followers. With the data on tmpfs, latency was no better
than on the disk in a neighbouring run.

## Where the time goes

Shares of all CPU samples at 3,000 setups/s (`5dea8b6`, 25 cores), and the scheduler's view of one run:

| Thread | Share | Largest parts | Wake-ups/s | CPU per wake-up | Wait for a core |
| --- | --- | --- | --- | --- | --- |
| Leaders' state threads | 48% | Signals 12.5, Raft 9, API 8, socket calls 4.5 | 30,500 | 431 us | 433 us |
| Followers' state threads | 25% | Raft 4.8, syncs 3.5, applying 6.8 | 39,600 | 168 us | 241 us |
| Store writers and RocksDB | 11% | | | | |
| Log writers | 4% | | 21,000 | 66 us | 195 us |
| Load generator | 7% | Half of it compilation | | | |

- No method has more than 1.2%. A leader spends 0.87 ms per setup that crosses it, against 0.035 ms for a leader with a machine of its own.
- A synchronous write is three device operations on this file system (data, inode, flush), since ext4 without a journal writes the changed
  modification time even for `O_DSYNC`. No portable call avoids that.
- At most 80 to 88% of the processors are ever busy, also with dozens of runnable threads.
- **Why not 30,000/s.** At 85% of 32 cores, that rate leaves 0.9 ms of CPU per setup, for five domains and their 20 replicas. Warm C2 code on a machine of its own
  needs 35 us on the leader, 13 us on each follower and 39 us per replica for the store, which is 1.15 ms for the path, before any replication, the
  API or the generator. And the hub's leader would need 18,000 setups/s of the 20,000 to 26,500 that it reaches with a core to itself.

## Not built

- **Ahead-of-time native code** would share one copy of the code between all processes, and is the one change that we expect to gain
  a multiple. JDK 25's AOT cache holds no compiled methods, and GraalVM would be a second toolchain that users must install; Debian and
  conda-forge had none for Java 25.
- **Followers that apply only after a burst** would save about 8% during it. A lazy follower that becomes eager would then have to catch up at the
  worst moment.
- **Volatile holds** backed by a logged capacity escrow would save the first round. A new leader could release the escrow only after
  hearing from every origin, so one unreachable origin would cause false refusals.
