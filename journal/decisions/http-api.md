# HTTP API

## Problem

The API shares the node's only event loop with Raft and the broker, in 240 JVMs with C1. Whatever it spends is taken from
setups, and a shed request must be far cheaper than a served one, or overload lowers goodput. It must also hide a failover
from clients, survive bulk cancellation, and stream listings of millions of rows.

## Cost on the state thread

Measured with a throwaway driver on `TestDomain` and `Http2Socket` from the tests: one node, the real broker on a heap
store, a path within one domain, TLS, batches of 64 PUTs, 32,000 measured after 32,000 for warm-up, SerialGC and C1. The
figures are CPU time of the state thread for each request. Other builds kept the 32-core machine at a load average near
100, so they are inflated and noisy. The variants alternated.

| Variant | Shed with 429, µs | Confirmed PUT with the broker, µs |
| --- | --- | --- |
| One flush for each connection and loop turn (chosen) | 23.8, 25.6, 29.2 | 156, 143, 160 |
| A flush for each response | 47.4, 42.6, 35.9 | 149, 181, 160 |

The deferred flush saves about 40% of a shed request. For a confirmed PUT the difference is within the noise. A shed
request allocates 2.8 KB and a confirmed one 37 KB. In one JFR profile of both phases together, 693 of 1,074 samples were
inside the broker, 145 in Netty's inbound path, 91 in writing and flushing HTTP/2 frames, and no JSON method had over 17.
So a hand-written JSON parser would gain little, and Jackson stays.

| Operation, ns, same runs | Ours | Library |
| --- | --- | --- |
| Parse a time (`OffsetDateTime.parse`) | 1,278, 430, 613 | 5,973, 4,028, 4,370 |
| Format a time (`Instant.toString`) | 112, 139, 180 | 329, 512, 506 |

`Timestamps` is also needed for correctness: `java.time` rejects offsets above 18 hours and accepts times without seconds,
and RFC 3339 does the opposite. Hashing a token took 1.3 to 1.8 µs, so the last four verified headers are cached and
compared in constant time. A hash map keyed by the token would leak timing. Any new configuration clears the cache.

## Choices that were reasoned, not measured

- **Netty's frame listener instead of `Http2MultiplexHandler`.** The latter would share one handler with HTTP/1.1, but
  creates a channel and a pipeline for each stream. The price is a small class for each HTTP version.
- **No limit on RST_STREAM.** Netty closes a connection after 200 resets in 30 s, in either direction, which one client
  timeout in a burst exceeds. Instead a call counts toward the limit of unanswered calls until the broker answers it,
  cancelled or not.
- **Broker replies are handled in a later task.** No API code then runs inside the broker, and signals to neighbours leave
  before any JSON is written. Only the opening of a snapshot happens in the callback.
- **Timeouts count ticks of one 2.5 s timer,** which runs only while there are connections. No request has a timer of its
  own, and a paused process times out nobody when it resumes.
- **A 401 for an unknown token waits for a read barrier.** A deposed leader lacks its successor's tokens, and clients treat
  401 as final. At most 64 such calls wait; further ones are answered from local state.
- **Metrics are plain fields.** The Prometheus client's model and writer load at the first scrape, on a worker.

## Forwarding

A follower keeps one HTTP/2 connection to the leader. It opens with the first forwarded call, so that 180 followers whose
clients follow `Broker-Leader` never load the client code; the first forwarded call pays the handshake. When the leader
changes, unanswered calls are dispatched again at once, since a paused leader closes no socket. A response with a length is
collected before it is relayed, so it can be retried. A listing is relayed under the client's flow control, and may finish
from its snapshot on the old leader.

On the preset `small`, a PUT sent with curl to a follower just after the signal got 201 in 602, 580 and 601 ms when the
leader was paused, and in 143 ms (one run) when it was killed. Undisturbed calls took 48 to 72 ms, with curl's handshake, on the
loaded machine.

The first limits allowed HTTP/1.1 8 KiB for the request line and 8 KiB for headers. Forwarded over HTTP/2, both share one
8 KiB limit, so such a call could never be sent. The target is now at most 4 KiB and the token 1 KiB.

## Listings

A blocking scan on a worker is simplest, but a slow reader would pin one of three workers. A virtual thread would start a
carrier pool in every node. So scans resume: a worker encodes 64 KiB and returns, and the next chunk starts when the socket
has taken the last.

Allocations are keyed by end time and hold sequence number, but the row lacks the latter, so a scan can resume only at an
end time and must skip the rows already sent. That is quadratic when a whole kickoff ends in the same second. Batches
therefore grow to a sixteenth of the skipped rows, which bounds the reads at about 17 for each row; a test checks a bound
of 20. Storing the sequence number in the row would remove the skipping.
