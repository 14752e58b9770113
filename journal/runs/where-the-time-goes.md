# Where the time of a kickoff goes

**A typical setup takes 31 ms, which is 23 times the hardware's limit, on a machine that is two thirds idle.** Most of that is the wait for the next log entry, three times.
The slowest 1% meet short stalls, during which over 100 threads wait for the disk.

## Method

`scripts/bench-phases` ran the nodes of `e7d3f1ed`: the preset `jelvane` (60 domains, 240 native images) with TLS and fsync, 80,000 live reservations, and then 3,000 setups/s for 15 s.
The nodes and the generator shared a virtual machine with 32 AMD EPYC cores and one disk. Every setup was confirmed, without an election. The ledgers were not audited.

Runs 1 to 3 had a quiet host, and ranges cover these three unless the text names others. Runs 4 to 6 added samples of the whole machine, but met a busy host; they are [below](#a-busy-host).
The script's own sampling is extra load: the shorter burst of `scripts/bench-capacity`, just before runs 1 to 3, had a p99 of 37.8 to 39.4 ms.

## The time and the limit

| | Measured | Limit | How the limit is counted |
| --- | --- | --- | --- |
| Typical setup (p50) | 30.4 to 32.2 ms | **1.3 to 1.5 ms** | On the idle machine: 3 rounds of one sync (0.11 to 0.12 ms) and one loopback round trip (0.08 to 0.10 ms), and 9.1 round trips for the client and two passes over 4.03 hops. No CPU time. |
| p99; slowest | 41.0 to 49.2 ms; 66 to 81 ms | The same | |
| The whole burst | 15 s + 33.5 to 33.8 ms | 15 s + the same | An open loop lasts until its last send. |

That limit holds for one setup alone. At 3,000/s, the following throughput limits forbid an entry for each record. They are earlier measurements on machines of this type, not repeated here.

| Resource | Limit | At 3,000 setups/s |
| --- | --- | --- |
| Syncs | 26,500/s | An entry for each record would need 72,000/s ([roofline](../decisions/roofline.md)). |
| Entries | About 11,000/s, where a round takes about 4 ms | `4c695a28` writes 5,800/s, with rounds of 1.6 ms. |
| CPU | 5.5 cores + 0.8 for each 1,000 entries/s (fitted at `4c695a28`) | 10.0 to 11.4 cores measured here; 11,000 entries/s would take 14. |
| A skeleton of 240 JVMs with only the sockets, messages and syncs, and the same entry interval | p50 21 ms and p99 27 ms on 8.8 cores; p99 25 to 45 ms in six later runs | The product takes 1.5 times that p50. The skeleton predates the third round, so this overstates the gap. |

## Phases

The boundaries are the times in the ledgers, in whole milliseconds, and the generator's actual send and receive times. The last three columns give the time at which that share of the origins
had ended the phase of their last setup, in ms after the burst's last send. It is negative for an origin whose last setup came earlier.

| Phase, and its end | p50 | p90 | p99 | Mean of the slowest 1% of setups | 50% of origins | 90% | Last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Arrive: the origin admits | 0.2 | 0.8 | 1.3 to 1.4 | 0.2 to 0.3 | -4.9 to -4.6 | -0.7 to 0.4 | 0.3 to 1.1 |
| Hold: the last domain admits | 1 | 2 | 3 to 4 | 1.1 to 1.3 | -3.9 to -3.6 | 0.1 to 1.4 | 1.1 to 1.4 |
| **Vote** (one round): the origin charges | **10** | 12 | 15 to 19 | 15.2 to 20.6 | 3.4 to 7.1 | 11.3 to 12.1 | 12.3 to 13.1 |
| Commit: the last domain charges | 1 | 2 | 5 | 1.2 to 1.8 | 4.4 to 8.1 | 12.1 to 12.4 | 12.3 to 14.1 |
| **Complete** (two rounds): the client has the 201 | **19.1 to 19.8** | 21.8 to 23.2 | 25.9 to 31.1 | 27.8 to 34.9 | 24.9 to 27.7 | 33.0 to 33.5 | 33.5 to 33.8 |
| The whole setup | 30.0 to 31.7 | 33.9 to 36.5 | 40.6 to 48.6 | 46 to 57 | | | |

The last origin ends 0.1 to 0.8 ms after 90% of them, so the burst has no long tail and leaves no backlog.

## Computing, sending, disk and waiting

Percent of the time during 10.5 s of the burst, from `/proc`. Kernel time stands for sending, but also includes the CPU time of writes and wake-ups. The disk's share is sampled every 50 ms, and idle time is the remainder.

| Threads | Computing | Kernel | Disk | Waiting for a core | Idle |
| --- | --- | --- | --- | --- | --- |
| 60 leaders' state threads | 6.8 to 7.2 | 3.3 | 0 | 5.8 to 6.0 | 84 |
| That of the hub, `d01`, with 59% of the setups | 17.4 to 19.3 | 17.1 | 0 | 11.4 to 12.4 | 52 to 53 |
| 60 leaders' log writers | 0.3 | 0.7 to 0.8 | 3.9 to 6.7 | 2.8 to 3.2 | 89 to 92 |
| 180 followers' state threads | 0.9 | 0.7 | 2.3 to 2.9 | 1.8 to 1.9 | 94 |
| All 32 cores, in run 4 (1.4% steal) | 23.0 | 14.6 | 7.5 (idle while a thread waits for it) | | 53.5 |

The state threads' rows omit run 2, in which the script showed the hub as 100% idle. It took the lowest thread ID of that name, and the IDs had probably wrapped around. It now takes the thread with the most run time,
and run 4 agrees with the table (leaders 7.6 and 3.5, the hub 18.3 and 18.9).

**What the waiting is for.** Measured: 94% of a setup's time is in the two phases that contain replication rounds, at 9 to 10 ms a round, while the log writers are idle.
Inferred: they wait for the [entry interval](../decisions/pacing.md) of 10 ms. Of 31 ms, the four passes along the path take about 4 and three rounds of 1.6 ms about 5, which leaves **about 22 ms for the interval**.
No timer measured that wait directly, but a prototype without the interval had a p50 of 7 ms at 300 setups/s.

## Why the slowest were slowest

- **Not more work.** Their paths have 5.07 to 5.17 domains, against 5.03 for all.
- **Not one slow domain.** The most overrepresented domain differs in each run, and by only 3 percentage points.
- **They come together.** Three windows of 100 ms, which are 2% of the burst, hold 75 to 91% of them.
- **They wait for replication.** 95 to 97% of their extra time is in the vote and the completion. The phases that need only a core and a socket hardly grow.
- **The disk stalls.** In run 4, 112 threads were in disk wait while they were open, against 15.5 for all setups. Runnable threads only rose from 32 to 40. Runs 1 to 3 lack this sample.

What stalls the disk is not identified. Store flushes, new log segments and the host's other tenants are candidates.

## A busy host

| Run | Steal, % of all cores | p50; p99 in ms | Vote; complete, p50 | Threads in disk wait: all; slowest 1% | Runnable threads, likewise |
| --- | --- | --- | --- | --- | --- |
| 4 | 1.4 | 32.7; 54.2 | 10; 20 | 16; 112 | 32; 40 |
| 5 | 36.6 | 93.2; 172.8 | 28; 52 | 79; 118 | 60; 59 |
| 6 | 21.3 | 45.0; 147.5 | 14; 27 | 57; 127 | 41; 55 |

In runs 5 and 6 the leaders' log writers waited for the disk for 40% and 22% of the time, and 70 to 73% of the slowest setups crossed the hub.

## What to speed up first

The nodes mostly wait, so their coordination comes first. The figures are from prototypes on `4c695a28`, whose p99 was 38 to 41 ms on 10 to 11 cores. None had a fault test.

1. **Do not wait a whole interval three times.** Proposing the completion at once gave a p99 of 32 ms on the same cores. Deadlines for each round that count from the request's arrival gave 25 to 29 ms on 11.5 to 12.1 cores.
2. **Make an entry cheaper.** Syncs without an inode write, and followers that bypass the Raft library's poll, brought that to 24 to 26 ms on 10.6 to 10.9 cores. The former relies on ext4, and needs a power-loss test.
3. **Find the disk's stalls,** which probably set the p99.

**Twice the limit is out of reach while 60 domains share one disk.** Without any interval, the entries saturate it at 10,700/s, and the result is worse: p50 29 ms and p99 76 ms on 14 cores.
Even on tmpfs, which is not durable, that took 6 and 12 ms on 16.5 cores.
