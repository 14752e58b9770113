# JVM settings of a node

## Problem

240 JVMs share one machine. The goals are a start in 20 s, 20 GiB in all, and 2 cores when idle. `NodeJvm` holds every
flag. Serial GC, C1 only and compact object headers were taken from earlier prototypes and not measured again here.

## Conditions

All figures are from a 32-core machine that other builds were using, with a load average of 30 to 250. CPU time is
inflated by that, and wall time and latency are unusable, so only memory and large differences in CPU time count. The
variants ran on the preset `small` (18 nodes); values are per node, when `cluster up` returned.

## Options

| Variant | Runs | CPU s | RSS MiB | PSS MiB |
| --- | --- | --- | --- | --- |
| No cache | 1 | 2.48 | 118 | 83 |
| AOT cache | 1 | 1.44 | 124 | 83 |
| AOT cache, `ArchiveRelocationMode=0` (the base for the rows below) | 3 | 1.54, 1.69, 1.87 | 124 | 63 |
| Trained with `-AOTClassLinking` | 2 | 2.52, 2.04 | 118 | 59 |
| **Trained with `-AOTRecordTraining`** | 2 | 1.37, 1.64 | 121 | 60 |
| `TrimNativeHeapInterval=3000` and `-Xms12m` | 1 | 1.60 | 120 | 59 |
| `CompileThresholdScaling=0.1` | 1 | 2.17 | 127 | 66 |

- The wrong guess was that the cache is shared by default. The JVM maps it at a random address and rewrites its
  pointers, so the cache alone saved no memory. A fixed address saves 20 MiB per node. It gives up address randomization
  for class metadata, so only the shared-machine profile uses it.
- Method profiles serve C2, which these nodes do not run. Leaving them out saves 3 MiB.
- Trimming and a smaller heap were not adopted: they saved 4 MiB, for another thread and more collections.
- Earlier compilation cost more CPU at start. Its effect on the first burst could not be measured under this load.

With the cache, a node loaded 115 of its 6,321 classes from elsewhere, mostly generated lambda forms.

## Training

One node of a five-process federation records while it is leader and follower. Pausing the current leader forces
elections until it has had both roles, which avoids restarting JVMs. Training took 26 s twice and 53 s at a load average
of 100, and the cache is 56 MB. That is too slow for every rebuild, so it runs after the first build, in `scripts/test`,
and before `cluster up` starts 40 or more nodes. The file name is a hash of the JDK and of each jar's path, size and
time, so a stale cache is never selected.

## Native libraries

RocksDB and Netty normally copy their libraries to `/tmp` in each process, which would be 20 MB per node, unshared, and
RocksDB's copy survives SIGKILL. The distribution unpacks them once and sets `java.library.path`. This was not measured
separately; an integration test checks the paths in `/proc/PID/maps`.

## The full federation

One run of `jelvane` with the chosen flags, at a load average of 175 to 250:

| State | CPU | Sum of RSS | Sum of PSS |
| --- | --- | --- | --- |
| Started, after 42 s | 640 s in all | 29.3 GiB | 14.3 GiB |
| Idle, 5 to 15 s later | at most 4.8 cores | 29.3 GiB | 14.3 GiB |
| After a preload of 80,000 and a burst | | 33.5 GiB | 18.5 GiB |

PSS meets the memory goal. RSS counts the shared cache and libraries, 64 MiB, once per process. The start and idle goals
were not met in this run. `cluster up` requires 80 MiB per node, the PSS under load.

## Collections during a burst

With huge pages, every fourth young collection of a node took 14 to 20 ms instead of 3: the old generation had reached a new 2 MiB page, and
the first touch of guest memory is slow. Each collection promoted 0.5 MiB, nearly all of it the log's cache of recent batches, whose arrays
lived for seven seconds. A ring buffer has no garbage. All nodes over 22 s, one run each:

| Log cache | Pause p50 | p90 | p99 | Summed PSS |
| --- | --- | --- | --- | --- |
| Arrays | 3.5 ms | 13.9 ms | 30.1 ms | 20.1 GiB |
| **Ring buffer** | 2.9 ms | 6.9 ms | 18.9 ms | 19.2 GiB |

The hub's leader filled an initial heap of 80 MiB during the preload, and began the burst 10 MiB short of its next full collection. The
initial heap is now 192 MiB, which costs only the pages that are touched; that change was not timed alone. The compilation record that was left
out above is back, for another reason (cold-start.md).
