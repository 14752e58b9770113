# One copy of optimized code for 240 nodes

## Problem

With C1 the kickoff took 18 cores, and finished C2 code 14.5, but no form of C2 could be paid for by a start of 30 s (optimized-code.md). Each JVM also has
its own copy of the code, so a node that wakes up runs from DRAM (roofline.md). Compilation ahead of time answers both: it runs once, and all processes map one file.
We had dismissed it, because neither Debian nor conda-forge has a GraalVM for Java 25.

## A builder without a GraalVM

Maven Central has the builder itself (`org.graalvm.nativeimage:svm`), and it runs on an ordinary JDK 25. It lacks four things, which the module `image` supplies.

| Missing | Supplied by |
| --- | --- |
| The launcher `native-image` | The script `compile`, which passes the JVM flags that the launcher would |
| The JDK's static libraries | Linker scripts that name copies of its shared ones, and `jvm.c` in place of HotSpot's `libjvm.so` |
| The runtime's C helpers | `platform.c`: signals, the processor check, and constant locale and zone |
| The tracing agent | `NodeFeature`, written by hand. A node logs any use of reflection or JNI that it lacks, and the acceptance tests fail on that. |

This depends on the builder's internals, so its version is pinned, and CI compiles the image and runs the acceptance tests on it. If the compilation fails, the nodes run as JVMs.
Builder 25.0.4 refuses JDK 25.0.3, so the version is 25.0.2.

A carrier's own node stays a JVM: on cores of its own it can afford C2 and G1. So does a federation of fewer than 40 nodes, and `command` in `cluster.json`, to which scripts add JVM flags.

## Measurements

Unless a row says *quarter* (15 domains at 750 setups/s on 8 cores), it is the full federation on 32 cores. **Each row is one run**, and hosts differed, so compare only within a table.
docs/reference/performance.md at `afa51d9` has the alternating runs.

### The image by itself

One build, close to `d98fe3e` but with the default inlining and a young generation of 24 MiB.

| | Start, s | First burst's p99 | Kickoff p99, twice | Cores | State threads in user mode, s | p99 at 7,500/s | at 10,000/s | PSS, GiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| JVMs, entry interval 15 ms | 26.9 | 258 | 48, 50 | 17.7 | 90 | 271 | 1,860 | 21.1 |
| Image, 15 ms | 4.7 | 63 | 42, 41 | 11.7 | 54 | 65 | 118 | 13.6 |
| Image, 10 ms, huge pages | 4.9 | 54 | 32, 35 | 13.2 | 59 | 92 | 207 | 14.3 |

The kernel's 21 to 24 s did not change. We did not separate the gain of sharing from that of better code.

### Options of the builder

| Option | Result | Kept |
| --- | --- | --- |
| The default collection policy, `Adaptive` | 1,947 full collections (median 23 ms) to 2,466 young ones | No |
| `Proportionate`, built together with `-O3` and Guava's classes initialized at build time | 17 elections in the first burst, and the preload never ended. Cause not investigated. | No |
| `BySpaceAndTime`, never by time | 88 full collections to 4,872 young ones (median 3 ms). It has no survivor space. | Yes |
| Huge pages for the heap and the code, through a wrapper of `mmap` and `MADV_COLLAPSE` | 55 against 54 s in user mode, and 0.7 GiB more. Quarter: 16.0 against 14.9 s, and 18.6 against 18.7. We had expected a large gain, because the JVMs had one. | No |
| `-O3`; initializing `core` and Guava at build time | Quarter: 15.3 against 16.0 s; 17.9 against 18.6 s, both within the noise | No |
| Inlining up to 50 nodes and 2 calls | Quarter: 2 to 7% less | No |
| Inlining up to 100 nodes and 5 calls | Quarter, two pairs: equal at 750/s, and 6 and 26% less at 3,750/s. The code grows from 50 to 174 MB, and the compilation from 73 to 135 s. | Yes |

Our first measurement forgot `ActiveProcessorCount`, so every node started I/O threads. It showed no gain in cores at all, and nearly ended the experiment.

### The highest rate

At 15,000/s the hub's state thread was 84% busy, with 16% of its samples in clearing new pages and 15% in the collector. With I/O threads and a young generation of 96 MiB it is 45 to 60% busy.
Goodput then still stopped with 9 cores idle: round trips exceeded the windows' target, so the queues of the longer routes starved while the median was 200 ms.

| Hub | Target delay | Longest entry interval | Also | p99 at 12,500/s | Goodput and p99 at 15,000/s |
| --- | --- | --- | --- | --- | --- |
| 96 MiB only | 100 | 20 | | 315 | 12,900; 3,901 |
| Both | 50 | 20 | | 158 | 13,500; 2,812 |
| Both | 100 | 10 | | 136 | 14,200; 801 |
| I/O threads only | 100 | 20 | Interval 8 ms, the other nodes at nice 10 | 131 | 14,600; 412 |
| Both | 150 | 15 | The others at nice 10, followers apply after 1 s | 125 | 14,700; 321 |
| Both | 100 | 20 | Two entries in flight | 156 | 14,700; 289 |

`9548d2f` and `ad7eda6` adopt the last row with a target of 125 ms. Its cost is a second customer's latency during a flood. `nice` was rejected: other processes of the machine would then starve the nodes.

On a slower host, ten further runs at 15,000/s had a p99 of 0.4 to 4.3 s, and larger store batches, a young generation of 48 MiB and four entries in flight made no visible difference. There the hub's
collections took 16 to 23 ms at the median and up to 184 ms. **So 15,000/s is at or just beyond the machine's capacity**: 25 cores for the nodes, or 1.7 ms per setup, and 2 for the generator.
Of the nodes' time, the state threads have 68% in user mode and 16% in the kernel, and the stores 14%. No method has more than 3%.

### The final runs

`18c5017` against `92ab653`, alternating. p99 in ms; the peer is etcd, whose p99 at 3,000/s we kept only from the first round (127).

| | Withheld cores | First burst | Kickoff | Cores | 10,000/s | 12,500/s | 15,000/s | After idling | Floor | Peer at 20,000/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `92ab653` | 3.3 | 878 | 310 | 16.3 | 2,068 | | | 105 | | 2,070 |
| `18c5017` | 0.6 | 170 | 61 | 14.8 | 149 | 271 | 2,558 | 93 | 27.6 | |
| `92ab653` | 0.3 | 190 | 61 | 21.8 | 2,212 | | | 84 | | 137 |
| `18c5017` | 0.4 | 71 | 33 | 13.5 | 97 | 220 | 2,552 | 128 | 26.6 | |
| `92ab653` | 0.2 | 196 | 72 | 22.1 | 2,222 | | | 78 | | 115 |
| `18c5017` | 0.0 | 71 | 35 | 14.4 | 85 | 163 | 1,369 | 77 | 25.6 | |

These bursts last 20 s, and need more cores than the bursts of 7 s above (11.4 to 13.5). The burst after idling did not improve, although the image has no warm-up. We have not found the cause.
The first burst of every new `bench` process is also slower than its second, so the generator is a suspect.

The other rows of docs/reference/performance.md at `afa51d9` ran at `32004f8` (the same code: `flood-3x`, `burst`, `busy-machine`, outages), `ad7eda6` (the other overload scenarios), `1a78c78` (separate machines, the transit domain),
`d987194` (faults) and `bbca1a5` (schedules).

### On a starved machine

At `ad7eda6`, on a host that withheld 15 cores, `chaos leader-kill --preset jelvane` failed, because its backlog did not drain within 90 s. With 16 withheld, `leader-pause` passed with a p99 of 4.1 s. With 4 withheld, `flood-10x`
failed with two elections, `burst` took 2.2 times the ideal time with 2, and `flood-3x` did not end within the 170 s that we gave it. `bench-outage` rerouted its feeds in 4.3 and 9.8 s there.
On a quiet host `busy-machine` had a p99 of 218 ms, and 183 ms with the JVMs' pacing and one entry in flight. So the tuning for the highest rate may cost something when processors are scarce. That is one run each.

The transit domain had 37,400, 32,500 and 34,500 setups/s against 23,300, 17,600 and 22,600 for `92ab653`, on nine machines with up to 8% steal. With up to 16% it had 23,900 to 33,900.

## What could go further

- Followers that keep a backlog would move a fifth of the CPU behind a burst, but slow a failover (cpu-per-setup.md).
- Profile-guided optimization and a parallel collector exist only in Oracle's edition, which is not on Maven Central.
- Flat records in place of protobuf (signal-path.md).
