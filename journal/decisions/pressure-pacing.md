# Pacing by processor pressure

## Problem

At `afa51d9` the launcher gave a large federation five settings that `bwbroker node` did not have: an entry interval of 9 ms from the number of nodes per core, a lower longest interval,
two entries in flight, and I/O threads and a larger young generation for the hub. Entries and wake-ups were most of the CPU of a kickoff. We wanted one rule from a measurement, and fewer cores at the same p99.

## Method

The preset `jelvane` as native images on a 32-core virtual machine. An experimental build read its pacing from shared memory, and a script changed it every 3 s during one
burst and dropped each turn's first second. **Each row is one turn of 2 s**, and equal turns differed by up to 7% in cores. The machine was otherwise idle unless stated. Compare only within a table.

## The signal

`afa51d9` with fixed intervals. *Wait* is the median leader's delay in waking its log writer, which was the old rule's input (replica-polls.md). *Pressure* is `some` of `/proc/pressure/cpu`.

| Load | Interval, ms | p50 / p99, ms | Cores | Entries/s | Wait, µs | Pressure |
| --- | --- | --- | --- | --- | --- | --- |
| 18 nodes, 2,000/s | 0 | 5.7 / 12.0 | 4.8 | 5,700 | 97 | 14% |
| 3,000/s | 0 | 20.4 / 30.3 | 17.9 | 11,300 | 127 | 38% |
| | 6 | 17.6 / 26.6 | 15.6 | 9,000 | 109 | 35% |
| | 9 | 21.4 / 31.1 | 13.3 | 6,400 | 117 | 30% |
| | 9, two in flight | 21.6 / 33.6 | 13.2 | 6,400 | 120 | 30% |
| | 12 | 26.1 / 33.7 | 11.6 | 4,900 | 119 | 27% |
| | 15 | 32.1 / 40.1 | 11.1 | 4,000 | 123 | 24% |
| 7,000/s | 9 | 30.7 / 47.4 | 22.0 | 6,700 | 206 | 42% |
| | 15 | 36.4 / 57.9 | 19.8 | 4,000 | 183 | 33% |
| Closed loop: 14,500/s | 20 | | 24.5 | 3,000 | 596 | 59% |
| 14,400/s | 20, two in flight | | 24.5 | 3,000 | 593 | 61% |
| 14,900/s | 35 | | 24.6 | 1,700 | 652 | 55% |

We had planned to keep the wait and lower its threshold. It cannot tell a kickoff from 18 nodes on 32 cores, and it does not respond to the interval, because it is mostly the time that an idle
virtual processor takes to wake up. The pressure does both, and is the same for all nodes. Utilization was rejected without a trial: it would also pace a busy node on its own machine.

The pressure has three costs. It exists only on Linux. It is the whole machine's, so a few nodes beside a parallel build pace too: 18 nodes had a p50 of 78 ms at a load average above 60. And the curve's points come from this one kind of machine.
As we understand the kernel, it weighs each processor by whole ticks since the last read, so frequent reads would lose stalls. Nodes therefore read at aligned times. We did not measure unaligned reads.

## A delay instead of an interval

With a mean interval, even a domain with few setups proposes at nearly the full rate. A delay from the first awaited record has the same longest wait, but a quiet domain's cycle also includes the gap until its next record.
At 3,000/s, with flat records and the derived ledger:

| Rule | p50 / p99, ms | Cores | Entries/s |
| --- | --- | --- | --- |
| Interval of 9 ms, as `afa51d9` | 20.6 / 29.4 | 11.4 | 6,400 |
| Interval of 11 ms | 23.7 / 29.8; 23.7 / 28.7 | 10.1; 9.6 | 5,350 |
| Delay of 8 ms | 20.4 / 25.9 | 10.3 | 5,470 |
| Delay of 9 ms | 22.0 / 27.1 | 9.6 | 5,050 |
| **Delay of 10 ms** | 24.1 / 29.0; 23.8 / 28.4 | 9.7; 9.4 | 4,660 |
| Delay of 12 ms | 27.4 / 33.5 | 8.6 | 4,040 |

The first curve (`44494dc`) settled at 9 ms. In one run each of `scripts/bench-capacity` it had a p99 of 29.5 ms on 10.3 cores, against 30.4 ms on 12.6 for `afa51d9`. `8de416a` makes the curve flat at 10 ms from 20 to 30%.

## Near saturation

| Code and load | Delay or interval, ms | Reads every | Result |
| --- | --- | --- | --- |
| `afa51d9`, closed loop of 2,000 | 35 | | 14,900/s on 24.6 cores |
| | 35 | 4 ms | 14,900/s on 22.5 |
| Flat records, the same loop | 12 | | 23,000/s on 23.1 |
| | 20 | | 24,100/s on 22.8 |
| | 20 | 2 ms | 23,800/s on 21.0 |
| | 20 | 4 ms | 12,200/s on 10.9 |
| Flat records, 18,000/s, machine shared with builds | 30 | | p99 of 96 and 153 ms on 19.7 and 20.1 cores |
| | 30 | 2 ms | 116 ms on 17.0 |
| | 30 | 4 ms | 154 and 213 ms on 15.6 and 16.1 |

Batched reads save CPU, but a setup waits for about twenty of them, so at 4 ms the latency limits a closed loop. That does not explain the turn after those, which had only 10,100/s without batching.
A run of 600,000 setups on another machine had no such drop. No variant served 26,000/s on the shared machine.

`333907d` reads at most every tenth of the delay above 11 ms. Batched reads lower the pressure that triggers them, so it also smooths the pressure over two periods.
**Neither it nor `8de416a` was measured on an idle machine.** Beside other builds, two runs had capacities of 19,300 and 21,300/s at about 1,000 µs per setup. Their kickoffs had a p99 of 140 ms on 9.0 cores, and of 46 ms on 14.2.

## The hub's flags

Without them `afa51d9` had 13,500 and 12,900/s instead of 14,400 and 13,900, so **removing them cost about 6% of the capacity**. With flat records, a young generation of 64 MiB for all nodes gave 24,500/s against 24,100, which is not worth 7 GiB.
The hub's leader collects six times a second at capacity, for 10 to 25 ms each. Its state thread ran for about 70% of the time at 26,000/s, and is a likely next limit.

## A cheaper wake-up: little was found

The profile of `afa51d9` at 3,000/s is flat. The kernel has 28%, and only `HashMap.getNode` and the kernel's wake-up and task switch exceed 2%. Trivial methods are among the top ones, so we expected instruction misses.

| Option | Result | Kept |
| --- | --- | --- |
| The 1,600 sampled methods (7 of 175 MB) placed together, and the same addresses in every process, so that they share branch predictions | 13.2 cores, against 13.2 | No |
| The same with the default inlining, or with more classes initialized at build time | No result: that run timed out and lost its output | No |
| Sector checksums with the processor's CRC-32C instruction | The tables were 1% of the samples, and 1.8% at capacity. The batches' checksums still use them. | `44494dc` |
| No monitor in `SyncTimer`; no warm-up in an image node | Not measured by themselves. All monitors were 1% of the samples. | `44494dc` |

So an entry costs what it did, about 0.9 ms across a domain. The gain is from fewer of them.

## Left for later

At 21,000/s the federation writes about 1 GB/s, which is near the disk's limit. Of 11.2 GB for 300,000 setups, **4.8 were zeros for new log segments**, 3.7 the log and 2.7 the store.
Segments are recycled only after two checkpoints, which few nodes reach in 30 s. Sparse segments would save the zeros, but change what a power loss can leave, and were not tried.

## The pressure was the wrong signal

On a quiet virtual machine with Linux 7.3, a kickoff had a pressure of only 15%. The leaders hardly paced, and two bursts took 14.9 and 14.3 cores with a p99 of 37 and 56 ms.
The pressure also fell from 36% to 6% at 22,000/s when the delay was fixed at 30 ms, so the rule backed off just when pacing helped.

`87d2f4dd` uses the share of processor time that other processes use. Leaving out the node's own time answers our earlier objection to utilization. Steal time first counted as load, which
gave a kickoff with 5 withheld cores a p99 of 46 to 50 ms, against 41 at a fixed 8 ms. It is now left out. The cost of the new signal: a small cluster beside unrelated work paces even if
no thread waits. The upper part of the curve rests on single bursts on a noisy host (sustained-rate.md).
