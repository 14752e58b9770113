# The processor time and the reserved cores of CI

It continues [ci.md](ci.md).

## Problem

`.ci/run` took 23.4 to 27.5 minutes on 32 cores, without the fault scenarios on JVMs. The limit is 25, and the aim was 18. The log of the run of 27.5 minutes showed two bounds:

| Bound | Core-seconds | Minutes of 32 cores |
| --- | --- | --- |
| Processor time of all jobs | 36,580 | 19 |
| Cores that the pinned jobs reserved, times their durations | 50,210 | 26 |

So the reservations were the bottleneck, and not the random simulations, which only delayed the fault scenarios.

## Conditions

Every new figure is from one run on a machine with a load of 50 to 290 from other work, so durations are inflated and differences of a tenth mean nothing.
The old figures of whole jobs are from that run of CI. No whole run was made with these changes.

## Nodes and commands

Two thirds of the start of a node was the compiler. [cold-start.md](cold-start.md) makes a node compile all that the training ran, so that 240 JVMs survive their first burst.
A federation below 40 nodes does not need that. CPU-seconds of the 18 nodes of `small`, shortly after `cluster up`:

| Variant | All threads | Compiler |
| --- | --- | --- |
| Before, and after a few commands | 109.5 | 73.9 |
| The default thresholds | 47.2 | 17.3 |
| Also without the training's record of compiled methods | 38.8 | 9.2 |
| Also with five times the thresholds. Not adopted. | 39.5 | 5.5 |
| **The third, without the signatures of Bouncy Castle's jars** | 33.0 | 8.0 |

Each node had verified the signature of a manifest of 855 KB, and an AOT cache omits signed classes. Only a JCE provider needs the signature.
The cost is that a small federation compiles during its first load, so a benchmark of one needs its warm-up.

Commands had no AOT cache, and most ran with the optimizing compiler. CPU-seconds:

| Command | Before | With C1 only | And with the cache |
| --- | --- | --- | --- |
| `reserve` | It had C1. | 2.8 | 1.9 |
| `list` | 5.3 | 3.2 | 2.4 |
| `carrier links` | 5.5 to 6.1 | Not measured | 2.1 |
| `audit`, which keeps C2 for large federations | 8.2 | 4.1 | 3.1, and 5.9 with C2 |

The column of C1 also had the serial collector. The launcher does not select it, because a collector in `BWBROKER_OPTS` would then stop the JVM.
The rest is the C1 compiler (35%), the interpreter and the TLS handshakes. Picocli's classes are too old for the cache. Higher thresholds, huge pages and no verification each saved a fifth at most, and were left out.

Together:

| Jobs | CPU-seconds before | After |
| --- | --- | --- |
| All 87 of `acceptance` | 10,615 | 4,472 |
| 26 of `image-acceptance` | 940 | 531 |
| 18 of `integration` | 3,005 | 1,824 |
| 5 fault scenarios on the image | 452 | 258 |
| 2 of `upgrade` | 559 | 359 |

## The simulation

A JFR profile of `RandomSimulationTest` is flat. No line has more than 4.3%, and the largest are the product's codec, the Raft library and the store. Streams and the event queue of the simulator have about 6% together,
which is about 10 s of CI, so no simulator or checker code was changed. The workers' CPU-seconds for 151 seeds of the five tests, on two threads:

| Flags | Cold | Warm |
| --- | --- | --- |
| Before | 61.1 | 28.3 |
| **Huge pages and compact object headers**, not measured separately | 51.3 | 22.5 |
| Also a young generation of 200 MiB, wider type profiles and no safepoints in loops | 52.9 | 22.6 |

The trace hashes of the abstract backend were equal in all three. Those of the Raft backend [differed between JVMs](../bugs/tests/raft-seeds-between-jvms.md).

## The schedule

| Change | Gain by itself |
| --- | --- |
| Two jobs share their cores if each uses less than its share | 11 minutes in a replay of the scheduler with the new durations: 20 instead of 31 |
| The training of the AOT caches is a job, and no part of the build | The image and the simulations start about 55 s earlier. |
| No image stage repeats a job whose nodes are all JVMs: the 9 of stored data, and 3 of the fault scenarios | 2,200 CPU-seconds. The stages `acceptance` and `chaos` run the same jobs. |
| The stage `chaos` runs on JVMs again, beside `image-chaos` | It costs 6,300 CPU-seconds, and 4 to 6 minutes. |
| The image's builder has huge pages | Not separated: it took 1,756 CPU-seconds on 8 cores, and before 2,289 on 32. |

Fewer cores of its own would reserve as little as sharing does. But a test would then see another core count, on which the preset and rate of `chaos` and the I/O threads of a node depend, and each start would be slower.
With sharing, all of `acceptance` and `chaos` passed beside the other work, and so did every job of the table above.

The replay gives 19.6 to 20 minutes for the whole run if a scenario on JVMs takes 8 s more than on the image, and 22.2 to 23.1 with the scenarios' durations on the busy machine. Both miss the aim.
It has fixed estimates for the background jobs. Four other orders of the queue gained 2% at most. The processor time is now about 29,000 s, which is 15 minutes.

The replay was too cautious. On the otherwise idle machine, a whole run of `1db9c6ee` passed in **16.0 minutes**, and `scripts/test-quick` took 79 s from a fresh clone.

## The README's commands

From a fresh clone on 2 cores, which other work also used, `./bwbroker demo` passed in 189 s with its build. `scripts/test-quick` then passed in 497 s with 953 CPU-seconds, before the following change.

Its critical path is the compilation of `core`, the tests of `core`, the compilation of `simulation` and its tests. These ran on 8 threads, since more contend for the profile counters, and jqwik's properties followed on one.
They now run with C1 only, in one JVM for every four cores. From an unbuilt tree that needs 1,001 CPU-seconds, against 1,086 before. At a load of 87 to 118 the four steps took 24, 42, 7 and 138 s. On 2 shared cores it passes in 566 s with 933 CPU-seconds.

## Wrong guesses

- A few checkers were expected to dominate the simulation. The largest, the model of committed entries, has 7%.
- The nodes were expected to lack an AOT cache. They had one, and its record of compiled methods was the cost.
- The model's 560 CPU-seconds looked like a target, but `gcc -O0` would save only about 110, on cores that the build leaves idle.
