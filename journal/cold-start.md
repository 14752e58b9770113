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

With all of this the first burst is confirmed whole, at a p99 of about 1.5 s, which misses the goal. The warm-up makes `cluster up` slower,
which trades one goal (20 s to start) against another (250 ms for the first burst). We chose the
burst, because its failure refuses requests. docs/performance.md has the current figures for both.
