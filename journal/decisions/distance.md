# Distance: windows from each path's rate and round trip

## Problem

A setup takes two round trips, so 150 ms one way has a floor of 600 ms. With 3,000 setups/s, half of them over such a path, `4c695a28` had a p99 of 22 s.
`scripts/bench-distance` gave 7.7 s before this change, with 1,039 requests shed. The window had four faults:

- Its limit of 512 counted the requests that were crossing the network. At 1,500/s those alone are 450.
- A base round trip was at most 250 ms, since a longer one was taken for a cold start.
- The target doubled the whole base, so a long path would have kept 300 ms more queue in a shared hub than a short one.
- A cold origin had a target of 50 ms, and so took its first round trip for a stall.

## Emulating delay

| Option | Verdict |
| --- | --- |
| `tc netem` | It needs privileges, and the kernel of the test machine lacks it. |
| A TCP proxy for each border | Not built. It needs a process and other addresses in the directory. |
| `FaultyNodeMain`, which delays signals | JVMs only, one delay for all borders, and neither replication nor heartbeats |
| **The receiver schedules each frame on its event loop** | One comparison for each frame when it is off |

So **TCP never ran over a long path here**: handshakes, slow start and socket buffers were only reviewed. A new session takes about five round trips, against a
handshake timeout of 5 s. Linux restarts slow start after an idle period, unless `net.ipv4.tcp_slow_start_after_idle` is 0, which may add round trips to a first burst.

## Telling distance from queueing

| Option | Verdict |
| --- | --- |
| The origin's least round trip, without a cap | Not built. A flood or a cold start hides it (flow-control.md), and the window would grow with the overload. |
| The links' `delay_us` | Not built. It is optional, and describes the feeds' path, not that between the brokers. |
| TCP's round trip alone | It misses a proxy, and includes delayed acknowledgements. It is used, less 40 ms, to notice a route that has become longer. |
| The least of the recent heartbeats | Not built. A standing queue would count as distance, which raises the target, and so the queue. |
| **The least heartbeat of a session, summed by a marker** | No further frames. On loopback it is 0. |

The first border is known before any request. The others are known one round trip after 32 requests are active, in which the initial 512 carry 1,700/s.
A domain of the previous release turns the marker back, so the borders behind it count as 0.

## The window

The window is its adaptive size plus the answers of the last distance, which by Little's law are the requests in the network. So a pause or a late answer cannot shrink it below the path's rate,
and each round trip can add 512. Three further rules came from the feedback's delay:

- A late answer discards the unused part of the size only if it is late by more than the distance.
- A second without a wait or a late answer resets the size, so that a hiccup during a trickle does not slow the next kickoff. This also applies on loopback.
- After four round trips without a late answer, the size grows as on a short path. From a hub of 20/s to 1,000/s, the backlog then ended after 3.5 s instead of 5 s.

Under a lasting flood the queue oscillates with a period of about eight round trips. We guessed that a lower gain would damp that, and were wrong. `OverloadModel` at twice the capacity
and a round trip of 300 ms, as the hub's utilization after 3.6 s and a second customer's slowest setup:

| Gain up; down, relative to the chosen | 1 origin, 1,000/s | 10 origins, 4,000/s |
| --- | --- | --- |
| **1; 1** | 96%, 840 ms | 95%, 1,172 ms |
| 0.6; 0.6 | 84%, 879 ms | 82%, 1,137 ms |
| 0.35; 0.35 | 86%, 878 ms | 87%, 1,721 ms |
| 1; 0.35 | 99%, 867 ms | 86%, 1,721 ms |
| 1.9; 0.6 | 97%, 969 ms | 89%, 1,240 ms |

Counting the first overshoot, one origin's goodput in 12 s at 3 and 10 times the capacity is 84% and 85%. On a short path it is above 90%. With 35 origins it is 99%, but the second customer waits up to 1.6 s.

## Timeouts

| Assumed loopback | Now |
| --- | --- |
| Eight batches in flight to a witness, so that a deposit could wait a second round trip | One more for each 2 ms of distance, up to 1 MiB |
| 300 ms for a neighbour's failover | Two round trips more |
| 700 ms for the quotes that choose a revision's plan. Four quotes over the path split a backup that had a whole route. | The time in the network does not count, up to 2 s. |
| The load generator's silence timeout, and the Java client's for a new connection | They add the least round trips. No test covers a distant client. |

The deadline of 4 s, the second after which a path is slow, the witnesses' 2 s, the sessions' silence and the HTTP/2 windows leave enough at 300 ms. Markers keep signals from being repeated.
A race of 400 with 75 ms for each hop ends in 1.2 to 3.0 s without a false refusal.

## Measurements

15 JVM nodes on a 32-core machine with other work. No run had a quiet machine.

| Build and load | Load average | p99, ms | Of the floor |
| --- | --- | --- | --- |
| Before, interpreted at first | 22 | 7,668 | 12.8 |
| After, interpreted at first | 37 | 918; from the third second 610 to 668 | 1.53 |
| The same without distance, for 6 s | 44 | 406, all from the first second | |
| After, with the warm-up of `bwbroker node`, for 6 s | 44 | 745 | 1.24 |
| The same for 20 s | 51 | 770 | 1.28 |
| The same, three later runs | 43 to 69 | 2,277; 750; 2,114 | 3.8; 1.25; 3.5 |
| Between those, without distance | 43 to 61 | 1,475: the nodes lacked processor time | |

No run had a refusal, an election or a violation. 1,500 releases/s had a p99 of 717 ms, and 500 replacements/s 1,253 ms against a floor of 900.
1,500 replacements/s exceeded the capacity. Their goodput was 533 and 830/s at load averages of 57 and 36, and 1,161/s without distance.

## Left

- A sweep keeps 384 signals in flight, so the notices of an outage cross 150 ms at no more than 1,280/s.
- A domain chooses its witnesses without regard to distance. Its operator can pin near ones.

## The target of a window

A window starts at its maximum, [`shedThreshold`](../../docs/reference/configuration.md#node-settings), and returns to it when it is idle. An answer that arrives within the *target* grows it, and a later one shrinks it. The target is
the route's *distance*, which is its round trip in the network, plus twice the rest of its least round trip, plus [`targetDelayMs`](../../docs/reference/configuration.md#node-settings). It also grows with the origin's
[pacing](../../docs/internals/replication.md#pacing) delay, for a release once more for each domain. If a path stops answering, a customer with several requests under way there starts no further ones.

Requests in the network load no domain, so a window also admits the path's rate times its distance. The leaders measure their borders, and a [marker](../../docs/internals/protocol.md#lost-signals) adds them up.

To measure the least round trip under lasting load, all origins pause their long queues at the same moment every few seconds.
The [probes](../../docs/internals/protocol.md#contention) of a race have a window of their own.
