# Optimized code on a shared machine

## Problem

The nodes of `cluster up` run C1 only. Finished C2 code had served the kickoff on 14.5 cores instead of 22.5, after 2,100 CPU-seconds of
compilation (roofline.md). We looked for a form of C2 that a start of 30 s, or idle processors, can pay for. **We found none, and the nodes still
run C1.** native-image.md has what replaced it for large federations. Two scheduling changes were adopted (`7e2282c`).

## Method

A script started a federation, ran a first burst of 4 s, the preload and a burst of 9 s, and read each thread's CPU time from `/proc` between the
phases. *Quarter* is 15 domains (45 nodes) at 750 setups/s on 8 cores; *full* is the preset on 32 cores. **Each row is one run**, and equal
runs differed by up to a factor of two in p99, so only the CPU times and large differences count. The code was `c2f2229` unless stated.

The AOT training ran with C2, so the cache held the profiles and the list of hot methods, and no list was written by hand.

| Name | `-XX:` flags |
| --- | --- |
| All C2 variants | `TieredStopAtLevel=4 -UseDynamicNumberOfCompilerThreads ProfileMaturityPercentage=4`; the training had `Tier4InvocationThreshold` 600 or 1500 |
| Bounded | `FreqInlineSize=70 InlineSmallCode=600 MaxInlineLevel=6`, and no loop optimization, escape analysis or string optimization |
| Tiny | The same with `FreqInlineSize=30 MaxInlineSize=20 InlineSmallCode=300 MaxInlineLevel=4` |
| No traps | `PerMethodTrapLimit=0 PerBytecodeTrapLimit=0`, so that a branch that the training missed does not deoptimize |
| After N calls | `Tier2InvokeNotifyFreqLog`: a trained method goes from tier 2 to C2 at its first notification, by default after 2,048 calls |
| Directly | `+SkipTier2IfPossible`: from the interpreter to C2 after 16 calls |

## C2 in every node

Quarter. Compiler time is in CPU-seconds, through two bursts after the preload. The last column is the state threads' CPU time in the burst
after the preload; it flatters variants that were still compiling, because contention makes batches larger.

| Variant | Start, s | First burst's p99 | C2 time | Kickoff p50 / p99 | Cores | Leaders / followers |
| --- | --- | --- | --- | --- | --- | --- |
| C1, four machines | 19 to 24 | 218 to 349 | 0 | 34 to 40 / 78 to 93 | 5.0 to 5.6 | 26 to 30 / 9 |
| Default inlining | 31 | 4,218 | 265, unfinished | 67 / 256 | 6.6 | 17 / 6 |
| Default inlining, no traps | 29 | 4,118 | 331, unfinished | 80 / 278 | 6.9 | 16 / 5 |
| Bounded | 24 | 7,508 | 121, unfinished | 32 / 71 | 5.7 | 21 / 9 |
| Bounded, no traps, after 128 calls | 32 | 6,762 | 173 | 24 / 60 | 5.1 | 24 / 9 |
| Bounded, no traps, directly | 30 | 11,157 | 287 | 21 / 50 | 4.7 | 22 / 7 |
| Bounded, no traps, without C1 | 34 | 21,020 | 405 | 47 / 88 | 5.3 | 28 / 8 |
| Tiny, no traps, directly | 31 | 3,024 | 181 | 25 / 63 | 5.0 | 23 / 8 |

With the C2 thread at `SCHED_IDLE`, no traps, and the two adopted changes:

| Variant | Start, s | First burst's p99 | C2 time | Kickoff p50 / p99 | Cores |
| --- | --- | --- | --- | --- | --- |
| C1, three machines (a fourth met a busy host) | 15 to 21 | 79 to 150 | 0 | 29 to 34 / 58 to 63 | 5.1 to 5.5 |
| Bounded, after 32,768 calls | 24 | 305 | 38, unfinished | 49 / 125 | 5.7 |
| Bounded, after 8,192 calls | 18 | 418 | 70, unfinished | 39 / 80 | 6.2 |
| Bounded, after 2,048 calls | 24 | 385 | 134, unfinished | 40 / 116 | 6.9 |
| Bounded, after 128 calls | 23 | 672 | 231 | 91 / 571 | 7.4 |
| Tiny, after 128 calls | 25 | 517 | 135 | 21 / 66 | 4.9 |

On the full federation, *bounded, no traps* started in 32 s, had a first burst of 6,455 ms, and still compiled on six cores after 690 CPU-seconds.

- The cheapest form that finishes takes 3 s per node, or 720 CPU-seconds for the preset. The whole start takes 750 today, of which C1 has 430.
- Idle priority avoids the collapse, but the first burst is still three to five times slower. We did not separate the causes: tier 2 code
  has counters, the compiler shares caches with the nodes, and a preempted compiler can delay a safepoint.
- Compiling only the most called methods gained nothing that we could see. The profile is flat.
- **Cheaper code barely lowers the number of busy cores**, which we had expected it to. It lowered the median instead. We infer that a node that finishes sooner
  wakes up more often for smaller batches: the preload, with its large batches, costs the leaders 1.9 ms per setup, and the kickoff 4 ms.

## C2 in the hubs only

Full federation at `7e2282c`; *bounded, no traps*, after 8 calls, with a young generation of 64 MiB, in the domains with the most neighbours.

| Domains | Start, s | First burst's p99 | Kickoff p99 | Cores | p99 at 6,000/s | at 8,000/s |
| --- | --- | --- | --- | --- | --- | --- |
| None | 27 | 260 | 44 | 22.2 | 191 | 1,666 |
| 3 | 28 | 626 | 46 | 23.2 | 134 | 305 |
| 8 | 37 | 1,079 | 54 | 23.1 | 192 | 403 |

We had guessed that a few hubs take most of the leaders' CPU. The hub took 13 s and the next 29 leaders 4 to 9 s each, so only the highest rate
gains, and the first burst pays for it. Not adopted.

## Scheduling

One full federation, switched while it ran; p50 / p99 of two bursts of 4 s each. The nodes used 21 to 22 cores in all of them.

| Variant | First turn | Second turn |
| --- | --- | --- |
| Before | 52 / 135 | 36 / 127 |
| The generator with C1 and the serial collector, as in all rows below | 43 / 71 | 36 / 84 |
| **`SCHED_BATCH` for the nodes** | 39 / 69 | 31 / 59 |
| `SCHED_BATCH` and four CPUs per node | 34 / 77 | 35 / 87 |
| Four CPUs per node | 32 / 92 | 34 / 112 |
| Eight CPUs per node | 32 / 78 | 30 / 64 |

The generator's gain is clear for a new generator. That of `SCHED_BATCH` is within the noise: one quarter pair had 145 against 230 ms in the first burst, and
58 against 53 ms in the kickoff. It needs no privilege, and a machine without `chrt` skips it.

## The start and the first burst

None of these was adopted.

| Variant | Result |
| --- | --- |
| `-BackgroundCompilation`, because choosing from C1's long queue is 12% of its time | Quarter: 29 and 30 s against 26 and 26 s |
| Trained methods after 64 calls instead of 16 | Quarter: start 17 s against 21 s, first burst 534 ms against 150 ms |
| Untrained methods after 48 calls instead of 200 | Full: start 28.5 s against 26.3 s, first burst 182 ms against 168 ms |
| `Tier0ProfileDelayFactor=1` | No visible change |
| Less C1 inlining | Quarter: C1 27% cheaper, state threads 8 to 18% more CPU |
| A young generation of 24 MiB | Full: p99 81 ms, against 66 to 74 ms; 2.4 GiB more |
| A generator that touches its heap first | No visible change; its lag is under 2 ms at p99 anyway |
| Entry intervals of 14 and 20 ms | Inconclusive: the host withheld about two cores during these runs |

In a first burst a node loads almost no class and compiles about 170 methods, mostly of the store, which the warm-up in memory does not reach.
Of 82 young collections, 10 took 10 to 16 ms and one 63 ms. The slow first second after idling was not measured again.
