# Peer I/O path: sockets and BoringSSL without Netty's pipeline

## Problem

Every signal and Raft message passed through Netty's channel, allocator, pipeline, `SslHandler`, `SSLEngine` and
`ByteToMessageDecoder`, and the same layers with promises on the way out. That was about a quarter of all node CPU. A
wake-up runs with cold caches, so its cost follows the number of distinct methods and objects, not the bytes.

## Options

| Option | Result |
| --- | --- |
| Reusable receive buffer, void promises | Not built. It keeps every layer, so it could not reach the goal of one third. |
| Remove `timerfd_settime` and repeated reads | Wrong guess for the timer: Netty already uses `epoll_pwait2`. One node with the new path made 103 `epoll_pwait2`, 74 `recvfrom`, 74 `sendto` and no other call in 3 s. |
| Give the file descriptor to BoringSSL | Not built. Netty uses `bioSetFd` on its memory BIO, and a full socket would need `SSL_write` retries. |
| **Take the socket over after the handshake** | 27% of the previous CPU, below |

Netty still accepts, dials, handshakes and polls. `DirectTlsSocket` then deregisters the channel, registers itself for the
same descriptor, and calls `recv`, `SSL_read`, `SSL_write` and `send` on 96 KiB of buffers that all connections share. It
decrypts a whole read before it calls the listener, so a listener can write or close without re-entering BoringSSL. A full
socket uses a queue of its own, because a deregistered channel cannot wait for writability. NIO exposes no descriptor and
keeps `SslHandler`. `TlsSocketTest` runs both against the JDK's TLS implementation.

The cost is a dependency on netty-tcnative's `SSL` class, which is public but in an `internal` package, so check it on
every Netty upgrade. A deregistered channel does not fire `channelInactive`, so closing is observed through its future.

## Measurement

Small preset, 18 nodes, 12 s of warm-up at 500 setups/s, then `perf record -F 999` for 12 s at 100/s. Old (e710115) and new
(80bf7ce) ran at the same time, twice, on a shared 32-core machine with a load average near 75. Cells are samples.

| Part | Old | New |
| --- | --- | --- |
| Peer path in user space, BoringSSL included | 5,280, 5,650 | 1,460, 1,540 |
| Socket system calls | 1,360, 1,440 | 1,370, 1,360 |
| `core`, unchanged | 3,020, 3,140 | 3,010, 3,180 |
| Whole node | 24,369, 26,631 | 21,479, 23,381 |

The old figure excludes the API's share of Netty's read path, taken from the new profile. The whole node saved 12%, less
than the path's 15%; some unchanged parts, such as the event loop and kafka-raft, had more samples. An earlier pair of
runs had 26,250 and 22,431 samples in total. Latency was too noisy to compare. BoringSSL is about a third of what remains.

## Not changed

- The API's HTTP/2 and TLS layers are 5% of the new profile. `SslHandler` and the channel are an estimated 2 of those 5.
  Replacing them needs an adapter for writability, `autoRead` and `channelInactive`, on the port that faces any client.
- The event loop is 5%. Of that, 0.8 is `InternalThreadLocalMap.slowGet`, since the state thread is not a
  `FastThreadLocalThread`.

## Heartbeats

A leader sent its heartbeats in one tick, but woke separately for each neighbour's. Ticks now fall on multiples of 500 ms
in wall-clock time; before, they were 300 ms apart with a random phase. Medium preset, 12 idle leaders, state thread only,
Raft included, three periods of 4 s in one run each. Alignment and interval were not measured separately.

| Heartbeats | CPU in ms per second | Times scheduled per second |
| --- | --- | --- |
| 300 ms | 7.4, 8.2, 8.0 | 34, 35, 33 |
| **500 ms, aligned** | 5.1, 5.2, 5.5 | 22, 25, 23 |

Overloaded peers were declared dead, which refused requests. A session that had sent signals skipped its next heartbeat,
so a stall of 0.6 s could end it. Now every tick sends one, and `TCP_INFO` separates the two causes of silence. Without
acknowledgements the path is cut, and the session ends after 1.5 to 2 s. With them the process is slow or paused, and it
ends after 2.5 to 3 s, so a stall must last at least 2 s. A longer limit would leave no time to route around a paused
domain within the 4 s setup deadline. These times follow from the constants; no overload run compared false alarms.

The cost: a cut is detected 0.5 s later than before, and a domain that is paused as a whole 1.5 s later. `neighbour-cut`,
`neighbour-cut-one-way`, `leader-pause` and `leader-kill` passed once each on the small preset.
