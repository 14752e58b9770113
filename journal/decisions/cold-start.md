# The first burst after a start

## Problem

A burst of 3,000 setups/s on a federation that had just started took 8 to 29 s at p99, caused dozens of elections, and refused up to a
third of the requests with `timeout` or `unreachable`. These first runs shared the machine with builds.

## Causes

| Cause | Evidence | Change |
| --- | --- | --- |
| Every node stopped for a full collection when its class metadata reached 21 MiB | GC logs: 45 of 45 nodes, once each, 110 to 550 ms under load, against an election timeout of 550 ms | `-XX:MetaspaceSize=128m` |
| Interpreted code | On 36 nodes, a first burst cost about 0.9 s of extra CPU per node, which is 7 s of the whole machine for 240 | Compile after 8 calls instead of 200. The extra cost fell to 0.35 s, and the start costs 0.55 s more. |
| Code that only a setup runs is still cold after the start | The remaining 0.35 s | Each node runs 24 setups on a federation in memory. `cluster up` sends quotes, which record nothing, through the real sockets. These two were not measured separately. |
| The compiler dropped queued methods after 50 ms without a call, and transit domains replicate nothing for a quote | The busiest of 36 nodes compiled 1,166 methods during the first burst | `-XX:TieredCompileTaskTimeout`, and a read in every domain: 569. Also ignoring the length of the compiler's queue (`-XX:Tier3LoadFeedback`) compiled 45% more methods in all, which ran on into the burst; dropped. |
| Retransmission and elections added to the load | See overload.md and replication-cost.md | |

Real reservations would warm everything, but they would stay in the ledgers forever. A throwaway cluster of real nodes inside each
process would cost an estimated 3 s of CPU per node.

With all of this the first burst was confirmed whole, at a p99 of about 1.5 s. The warm-up makes `cluster up` slower,
which trades one goal (20 s to start) against another (250 ms for the first burst). We chose the
burst, because its failure refuses requests. docs/reference/performance.md at `afa51d9` has the figures for both.

## Compiling the right methods

A profile of the first two seconds, with the default thresholds, showed 45% of the CPU in the compilers and 17% in the interpreter. The AOT cache
can record which methods were compiled in the training, and the JVM then compiles those at their first counter notification. We had turned
that record off, believing that it serves only C2. Seconds of compilation per node on 36 nodes, one run each:

| Variant | Start, leader / follower | First burst, leader / follower |
| --- | --- | --- |
| Any method after 8 calls | 1.66 / 1.16 | 0.18 / 0.12 |
| Recorded methods after 128 calls | 0.99 / 0.72 | 0.42 / 0.20 |
| Recorded methods after 4 calls | 1.60 / 1.47 | 0.32 / 0.10 |
| `AOTCompileEagerly` | 1.93 / 1.74 | 0.21 / 0.06 |
| After 4 calls; the training has 4 open requests instead of 50 | 2.49 / 2.05 | 0.05 / 0.03 |
| The same with `AOTCompileEagerly` | 3.69 / 3.93 | 0.05 / 0.01 |
| **The same, recording only methods with 400 calls** | 1.88 / 1.59 | 0.05 / 0.03 |

The record helped little at first, and the compilation log showed why: with 50 open requests the training read and replicated in so few
batches that the code which runs once per read or per entry never became hot. Excluding the JDK's start-up code from compilation
changed nothing measurable.

The first burst's p99 fell from 1.5 s to under 0.2 s, but the start of the full federation, which is bound by CPU, grew from 20 s to 30 s. On 36 nodes we
had seen no gain from waiting for more calls; on 240 it shows. One run each, on one host:

| Variant | Start | User CPU of the start | First burst's p99 |
| --- | --- | --- | --- |
| After 4 calls | 30.9 and 29.1 s | 768 and 807 s | 109 and 133 ms |
| That without huge pages | 27.0 s | 739 s | 135 ms |
| **After 16 calls** | 24.5 s | 653 s | 155 ms |

That still misses the goal for the start. We again chose the burst.

## After a minute of idling

The first 5 s after a minute without load had a p99 of 85 to 111 ms, against 55 to 76 ms in a steady burst. One more run, with a generator that had
just done the preload, had 95 ms in its first second and 57 to 96 ms in the next seven. A burst without idling, from a new generator, had 88 ms and then 54 to
80 ms. So the first second is slow in both. A local run showed one major page fault and no unusual number of minor ones, so the nodes had not been paged
out. We did not separate the generator's share from that of the nodes, and found no cause to remove.

## Under `bwbroker node`

Hubs that had restarted 20 s earlier refused 21% of 10,000 setups/s, with 11 elections. We blamed cold code: they have no AOT cache, and 24 setups reach no threshold of the compilers.
A node now also runs revisions and releases through the flat codec, for 2.5 s, and opens its ports only afterwards. One run each:

| | Without | With |
| --- | --- | --- |
| A transit leader's state thread for its first 5,000 setups; warm, about 245 ms. The machine was busy, and the warm-up 4 s. | 526 ms | 395 ms |
| `scripts/bench-restart jelvane 10000 10` on a host with steal time: p99 of the first second | 1.3 s | 1.8 s |
| Its refusals and elections | 0 | 0 |

So the warm-up halves the extra processor time, but showed no gain in latency. The refusals and elections are gone without it, probably through [keep-alives](busy-leader.md) and because a slow path no longer counts as dead.
TLS, HTTP, Raft and the store are still cold; warming them needs a throwaway cluster on real sockets, which was not built.
