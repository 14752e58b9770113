# I/O threads for a node with cores of its own

## Problem

A transit leader with an 8-core machine was limited by its state thread. That thread also spent 9% on sockets and TLS, and 10% on
decoding and encoding signals. On a shared machine, however, a hand-off costs as much as the work, so one thread must remain possible.

## Design

`EventLoops` names a loop for clients and one for peers. Below four processors both are the state thread, and nothing is handed over.

| Question | Chosen (`e0de756`, `9bbc72b`) | Rejected without building it |
| --- | --- | --- |
| Where do route handlers run? | On the state thread. The I/O thread routes, parses the body and encodes the response. | On the I/O thread: every handler would have to be safe against the broker's state. |
| Who owns a peer's channel? | The state thread. Only `DirectTlsSocket` moves, and a monitor keeps the descriptor from closing under it. | Moving the channel: a close would no longer take effect at once, which sessions rely on. |
| What bounds the state thread's input? | Reading pauses at 1,024 waiting requests or 512 KiB per peer, and callers take turns again on the state thread. | Netty's task queue, which has no bound. |

A follower's connection to its leader stays on its state thread. So do peers' sockets on NIO, which exposes no descriptor.

Netty 4.2.22 cannot resume a registration after `EpollIoOps.NONE`: the next change fails with `ENOENT`. A test with large requests found
that as a session that timed out. A paused socket now asks for `EPOLLERR`. The API's and the peers' tests run in both modes.

## The hot domain

The topology of separate-machines.md on nine 8-vCPU machines: three for the transit domain, three with two origins each, and three
with a destination and a generator each. All nodes ran `bwbroker node` from empty data. Each generator kept 1,500 requests open for 30 s.
No request was refused. Whichever machine won the election led, and the same build varied by 20% within half an hour.

| Build | Setups/s over the whole run, warm-up included | In the last 10 s |
| --- | --- | --- |
| `92ab653`, first run | 23,200 | |
| `c2f2229` | 20,200 | 20,800 |
| `e0de756` with `ioThreads=false` | 18,200; 21,300; 19,000 | 17,500; 20,600; 18,400 |
| **The same with I/O threads**, alternating | **21,500; 23,400; 22,200** | 22,800; 23,900; 20,500 |
| `d56da5a`: the appending store, shorter MACs | 28,600; 29,700 | 30,700; 32,600 |
| After `9bbc72b`: numbered attempts, codecs on the I/O thread | 31,800; 34,600 | 34,300; 38,300 |
| `7ec2dc2`: rows serialized on the store's writer | 37,000; 39,400 | 40,300; 42,000 |
| **`a51533e`** | **37,000; 39,000; 40,800** | 39,200; 40,000; 42,100 |
| `92ab653`, alternating with the last two rows | 26,700; 27,900; 27,100 | 26,000; 28,500; 25,800 |

Moving the sockets alone gained 10 to 18%. `a51533e` is 1.4 times the release. Its median of 39,000/s **misses 40,000/s**, and the
goal of 100,000/s by far. With 2,100 open requests it reached 30,900/s, and with 8,100 it reached 36,400 and 40,700. A separate run of 600,000
setups was audited, with one generator's history, and was clean.

The state thread is still the limit, 80 to 88% busy at about 21 µs per setup; the peers' I/O thread uses 30% of a core and the store's writer 50%.
Its largest parts are the lookup of a participation (9%), serializing the entry (9%), the calendars (13%), collecting rows (5%) and
validating signals (4%). The leaves are hash lookups and trivial getters, which suggests cache misses on the 4,500 setups in flight.

## Cache misses on the state thread

Three changes were tried on `7af7add`, with the profiler attached. Runs of that unchanged build ranged from 29,500 to 42,600/s, so the
rates cannot resolve them, and the choice rests on shares of the state thread's samples.

| Option | Share before | After | Setups/s, against `7af7add` in the next run | Kept |
| --- | --- | --- | --- | --- |
| Serialize each record, and size each row, when it is appended | 16% | 12 to 13% | 39,800 against 38,400; 41,300 against 42,600 | `56cb937` |
| Also load a frame's participations in one loop before handling it | 12 to 18% for lookup and validation | 9% | 36,700 and 43,000 in the same two rounds | No: reads without a result, for a gain within the noise |
| Also intern the neighbours' names in `LocalAttempt` | 4% for validation | 2%, and 2% for interning | 38,000 against 35,100; 40,100 against 29,500 | No: the cost only moved |

The kept change copies each record once more. Its effect on a cold node was not measured. The calendars were left alone: they already
skip zero additions and peak queries far from capacity, and their 8% is mostly insertion into the tree.

| Build, alternating, without the profiler | Setups/s over the whole run | In the last 10 s |
| --- | --- | --- |
| **`56cb937`** | **39,700; 43,900; 40,500** | 41,800; 47,500; 46,600 |
| `92ab653` | 25,900; 27,600; 25,200 | 26,000; 27,400; 24,700 |

No request was refused. The median of 40,500/s is 1.6 times the release and just above 40,000/s, which one of the three runs missed.
The state thread is still the limit, 84 to 88% busy. Two findings are unexplained: page faults on allocation took 2 to 8% of its samples,
and `HashMap.getNode` took 21 and 27% in two profiles instead of 10%. Profile with `-XX:+DebugNonSafepoints`, or inlined code is misattributed.

## JVM flags that did not help

- **Huge pages** won by 6% in the first two pairs, and we briefly believed it. In three more pairs they gave 34,990 against 34,650,
  36,740 against 36,980, and 38,570 against 39,400.
- The parallel collector: 32,200, and 28,800 with huge pages, against 29,700. Huge pages with `-Xms1g -XX:+AlwaysPreTouch`: 22,000. One run each.
