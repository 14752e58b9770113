# Keeping callers from occupying the state thread

## Problem

The state thread accepted every connection, ran the handshakes and read up to 16 buffers of 64 KiB from each connection per
iteration. A caller therefore chose the length of an iteration, and Raft waited for it.

## Options

| Option | Verdict |
| --- | --- |
| Serve all HTTP on another thread and hand each request over | Not built. With 240 nodes on 32 cores, a hand-off costs about as much as the request. |
| Limit resets, streams and handshakes one by one | Not built. Each frame type needs its own limit, and real clients cancel in bulk. |
| Serve a connection on an edge loop, and move it once it has authenticated | Chosen (`18f55bb`). Authenticated requests cross no thread. |
| A time slice for client input on both loops | Chosen with it, because a customer with a token can send the same floods. |

## Results

`acceptance/test_floods.py` floods the leader of a three-node domain while a second customer sends 20 setups/s. The table has
that customer's slowest setup, from single runs on a machine with a load average near 30. The two versions were not alternated.

| Flood | `92ab653` | Its flood | Now | Its flood |
| --- | --- | --- | --- | --- |
| Resets, 32 connections, no token | 4.1 s, election | 5 s | 0.14 s | 10 s |
| The same with a token | 5.1 s, election | 5 s | 0.15 s | 10 s |
| 16,000 open streams on each of 128 connections, no token | 2.0 s, election | 2 s | 0.11 s | 10 s |
| The same with a token | 2.0 s | 2 s | 0.31 s | 10 s |
| `SETTINGS` with 16,000 open streams, 4 connections, token | 19 s, election | 2 s | 0.31 s | 10 s |
| `/v1/status` | 6.4 s, election | 2 s | 0.08 s | 10 s |
| `/metrics` | 3.0 s | 2 s | 0.15 s | 10 s |
| `PING` | 2.3 s | 5 s | 0.01 s | 10 s |
| HTTP/1.1 pipelining, no token; token | 2.0 s; 1.7 s | 5 s | 0.02 s; 0.10 s | 10 s |
| Random tokens | 2.2 s | 5 s | 0.23 s | 10 s |
| TLS handshakes on the API port | 0.08 s | 2 s | 0.14 s | 10 s |
| 1,200 idle connections per port, `ulimit -n 1024` | The leader stops answering | | 0.29 s | |

The Python client makes too few handshakes to harm either version. `EdgeLoopTest` shows that they need no state thread.

The cost, from three alternating runs of `18f55bb` and its parent (small preset, 1,500 setups/s for 8 s):

| | Parent | `18f55bb` |
| --- | --- | --- |
| CPU per setup, µs | 3,998; 4,044; 3,653 | 3,963; 3,943; 3,770 |
| p99, ms | 39; 23; 37 | 23; 28; 24 |
| Summed PSS of 18 nodes, MiB | 1,560; 1,559; 1,548 | 1,602; 1,598; 1,599 |
| `cluster up`, s | 4.4; 4.3; 3.9 | 4.5; 4.3; 6.6 |

CPU is unchanged within the noise. Memory grows by 2.4 MiB per node; its cause was not profiled.

## Wrong guesses

- **Suspending a connection while its unknown token is checked** bounds the waiting requests to one per connection. But a deposed
  leader's check can take seconds, and it blocked the other streams; `FailoverTest` caught that. Waiting requests now count toward
  the buffer limit instead.
- **Publishing the tokens to the edge loop only on demand** made a follower answer 413 to an operator's large body, because the limit
  is chosen before any check. They are now published at each configuration change.
- **Turns per connection** let one token on 128 connections delay the other customer by 3.6 s, with a median of 0.83 s. Turns per
  token (`e140271`) gave 0.31 s and 0.12 s.
- **The first flood client ran in the test's process**, and its hold on Python's GIL showed as latencies above 1 s.

## Moving a Netty channel

- Registration clears the executor that each handler context caches, but a promise from `context.newPromise()` keeps the old one.
  The socket is therefore drained first, and data that can wait for HTTP/2 flow control uses `channel.newPromise()`.
- A channel that closes while it is being deregistered may never fire `channelInactive`, so clean-up follows the close future.
- `SslHandler` and the HTTP/2 handler call `read()` when automatic reading is off. `InputGate` drops those calls.

## What a node with its own cores still needs

`Exchange` is now an interface, and `ConnectionSet` takes any event loop. Keeping authenticated connections off the state thread
needs an `Exchange` that relays bodies and streamed responses between two loops. `InternalExchange` relays only complete responses
to GET requests.
