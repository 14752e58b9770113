# What an HTTP call costs, in the node and in the generator

## Problem

At a kickoff the API took 8% of all CPU and the load generator 7%. At 15,000 to 40,000 setups/s on 32 shared cores, the two
together may cost about 100 µs per call. All figures here are from one 8-core virtual machine, with C1 unless stated.

## What one call touches

Shares of the state threads of four busy origin-side nodes, in a federation of 15 domains at 750 setups/s. Nearly every call has
two wake-ups of its own there.

| Step | % of the thread | Code | µs in a warm loop |
| --- | --- | --- | --- |
| Socket read, buffers, TLS in | 3.3 | Netty, BoringSSL | |
| The flush that Netty's HTTP/2 handler makes after every read | 2.6 | Netty | |
| HTTP/2 frames and HPACK in | 3.3 | Netty | |
| Route, token, limits | 0.8 | Ours; the token is compared with a cached header, not hashed | |
| JSON in, with one timestamp | 2.1 | Jackson's streaming parser | 4.6 to 5.8 |
| JSON out, 1,332 bytes with three timestamps | 1.9 | Jackson's generator | 10.7 to 11.3 |
| HTTP/2 headers and data out | 2.7 | Netty | |
| TLS out and the send | 4.6 | Netty, BoringSSL, kernel | |
| All but JSON | | | 17 to 20 |

The budget was 50 µs for the node and 50 µs for the generator. With 64 calls in flight the node needs 35 µs. With one call per
wake-up, the transport alone needs 131 to 148 µs. So the number of wake-ups decides, and no step is worth rewriting: the whole
API is 22% of such a thread, and its largest step is under 5%.

| Open loop against three stub servers, 24 connections, 4 generator threads | Generator, µs | Server without JSON, µs | p99 in ms |
| --- | --- | --- | --- |
| 3,000/s | 356, 366, 326 | 260, 277, 242 | 4 to 6 |
| 15,000/s | 134, 133, 131 | 101, 102, 97 | 5 to 6 |
| 40,000/s | 66, 66, 67 | 51, 50, 51 | 8 |

The generator can send 40,000/s. With idle cores to wake up on, the sum **misses the budget**: 133 µs with JSON at 40,000/s, and
250 µs at 15,000/s. Busy cores make larger batches, which this table does not show.

## Changes

The generator's CPU per call against the same federation, alternating, in µs:

| Change | At 750/s | At 2,000/s |
| --- | --- | --- |
| Before, with C2 (one run; 27.6 s of CPU in all, against 13 to 15 s) | 567 | 277 |
| C1 and the serial collector (`7e2282c`) | 491, 500, 514 | 245, 247, 254 |
| Calls are scheduled on the event loops 10 to 20 ms ahead, in ticks of 0.5 ms, with epoll (`15d9084`, `d56da5a`) | 414, 430, 436 | 197, 209, 205 |
| Four threads, as on a 32-core machine | | 311, 294, 279 |
| One thread per 12,000 calls/s (`6a53ea6`) | | 205, 202, 192 |

The reported lag now ends at the send, not at the hand-off to the loop, and includes the tick: its median rose from 0.2 to 0.5 ms.
Latency still counts from the unrounded scheduled time.

## What failed

- **Dropping the flush after a read** (`d56da5a`, removed in `7ec2dc2`). That step fell from 2.6% to 0.5% of the profile, but the
  API's total stayed at 22%, and the stub server was no cheaper (260, 260, 224 µs before). The real flush probably inherits the
  cache misses.
- **Keeping `:path` and `content-length` out of the HPACK table**, in the same commits: no measurable gain.
- **Not built:** replacing `SslHandler` by the peers' `TlsRecordCodec`. It could remove at most 5 of the 22 points, which is
  under 2% of a federation's CPU, on the port that faces any client.

## Vert.x instead of our routing and forwarding

Throwaway servers answered a PUT with a fixed 1.1 KB over HTTP/2 and BoringSSL, on one epoll thread, with a node's shared-machine
flags but no AOT cache. Vert.x 5.2.3 used `vertx-web` and `vertx-http-proxy`. Three alternating runs:

| | µs per call at 1,000/s | µs with 64 in flight | Start in ms | RSS in MiB |
| --- | --- | --- | --- | --- |
| Our transport and route table | 148, 131, 138 | **20, 19, 17** | 1,114, 1,049, 957 | 109 |
| Vert.x router | 174, 178, 164 | 31, 26, 31 | 951, 924, 854 | 102 |
| Our forwarding: two followers of a real federation, relaying a smaller 400 | 336, 283 | **50, 50** | | |
| Vert.x proxy | 379, 352, 365 | 148, 156, 155 | 886, 925, 934 | 106 |

Vert.x starts 0.1 s sooner and needs 7 MiB less; we did not look for the cause. It costs 1.2 to 1.6 times the CPU per call, and three
times as much per forwarded call under load. Our code stays for that reason. The prototype also lacked what most of our lines do:
turns between callers, the move from the edge loop, and the repetition of a call after a change of leader.

## JSON layers

There were three layers: two readers in the node, and the client's data binding. `JsonBody` streamed a request into typed fields, and `JsonReader`
built a tree of a file. Both checked types, unknown fields and trailing content, with different messages, and only one accepted `6000.0`. We kept both at
first, because the streaming one names the first field that does not fit. A tree with paths does that too, and it was no slower: 2.9 to 4.1 µs, with fewer
conversions, against 4.6 to 5.8. So `98874b7` removed `JsonBody`, and the node has one reader and one writer, `Json`. The final form was not timed again.

The client keeps Jackson's data binding, which is 60 lines of configuration and no parser of ours. It must not depend on the node, and the node loads no data binding at start-up.

## Two clients

The Java client and the load generator both follow leaders and retry. They share the policy, `RetryRules`, and differ in their transport: the JDK's
HTTP client, so that an application gets no Netty, against Netty's frames on the generator's event loops. Against `LoopbackServer` in the same process, with C1, 64 calls in
flight and three alternating rounds of 2,000 PUTs after one for warm-up, without the server's thread:

| Per call | Java client | Generator |
| --- | --- | --- |
| Allocated bytes | 68,400, 70,300, 69,900 | 3,300 in each |
| CPU in µs, on a machine that other builds saturated, so only the ratio counts | 640, 619, 606 | 57, 47, 72 |

The Java client also binds the whole response, which the generator does not need. At ten times the CPU it would take about 2 of the 32 cores at 3,000
setups/s, and most of the machine at 40,000/s, so the generator keeps its own transport. The gateway [shares it](gateway.md#the-cost-of-a-call).

## The origin at saturation

An origin costs about 300 µs more per setup than a transit domain, and we expected HTTP and JSON to be most of that. A profile of a saturated origin's state thread
(`afa51d9`, native image, preset `small`, 5,791 samples, by the package of the sampled method) shows otherwise:

| Netty and TLS | Jackson, our JSON and documents | Our HTTP code | Protobuf | `core` | Collector | JDK classes | Kernel |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8% | 4% | 2% | 14% | 14% | 16% | 21% | 14% |

The last three columns include some work for the API. No method of the API had more than 0.7%, so that code stayed as it is. One real waste was in the queue: a request
was resolved before its wait and again after it. From `255e582` it was queued first if others were waiting. That was not measured by itself, and left with credit in `da63265`.

The generator at 40,000/s, against 35 stub servers in its own process that answer with 1,300 bytes. These are single runs at a load average of about 90.

| Threads | Tick | Compiler | µs per call | Cores |
| --- | --- | --- | --- | --- |
| 7 | 0.5 ms | C1 | 49 | 2.0 |
| **4** | **2 ms** | **C1** (`3c9e403`) | **41** | **1.6** |
| 3 | 2 ms | C2, without the compiler's threads | 26 | 1.0 |

The tick grows with the rate above 10,000/s. Its wait counts as latency, but the nodes also get larger batches, so compare two commits with the same generator.
C2 stays off because its compilation takes cores from the nodes during a run (optimized-code.md).
