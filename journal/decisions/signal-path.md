# A short signal path

## Problem

Signals took about 30% of a leader's state thread at the kickoff's load. The serialized attempt travelled in all four signals and was hashed for each,
the offers were parsed and authenticated twice, and receipts had just added more MACs.

## Method

`SignalPathBenchmark` runs the five leaders of a path from frame to frame and log entry, without sockets, Raft or a store. *Warm* has 10 setups per wake-up.
*Cold* has one, and writes 64 MiB before each wake-up; its 0.5 ms per setup is close to what a leader on a shared machine costs (roofline.md).

A debugger's method entries count what the middle domain touches for one setup. The bytes are the bytecode of the distinct methods.

| Wake-up | Calls before, after | Methods | Bytes |
| --- | --- | --- | --- |
| `HOLD` | 5,288, 4,845 | 825, 746 | 33,800, 29,700 |
| `HELD` | 4,146, 2,431 | 492, 343 | 18,700, 13,500 |
| `COMMIT` | 6,790, 2,615 | 785, 642 | 29,600, 24,400 |
| `COMMITTED` | 654, 430 | 302, 233 | 11,700, 9,300 |
| All, with two log entries | 18,756, 12,153 | 1,226, 1,102 | 49,200, 43,700 |

The budget was 10 µs warm, for 100,000 setups/s, and a third of the cold cost, with which the skeleton reaches the floor.

## Changes

1. `2216d9a`: SipHash on four `long`s instead of Guava's hashers, with the same output; they had been 15% of the warm profile. Flat prices without `BigInteger`,
   no pattern switch or iterators, one segment key per attempt, and the majority time once per millisecond.
2. `2dd30e5`: numbers for attempts, per session. `COMMIT` decodes to the objects of its `HELD`, so its MAC is compared rather than computed.
3. `9bbc72b`: encoding and decoding on the I/O thread of a node that has one. Not measured by itself.

The middle domain, in µs per setup. The three variants ran at the same time on an 8-core machine, three times; a cell has each run's median round.

| | Before | After 1 | After 2 |
| --- | --- | --- | --- |
| Warm, C2 | 14.2, 12.7, 14.1 | 13.3, 12.5, 12.2 | **10.1, 9.7, 10.7** |
| Warm, C1 | 46.8, 29.3, 37.7 | 32.9, 39.3, 24.1 | 26.6, 33.8, 30.6 |
| Cold, C1 | 527, 642, 668 | 522, 514, 548 | 471, 537, 542 |
| Bytes allocated, warm C1 | 15,566 | 12,840 | 10,865 |
| Bytes sent | 787 | 787 | 322 |

One run of each variant alone gave 491, 474 and 355 µs cold.

Changes 1 and 2 on `94677eb`, in a federation of 15 domains at 750 setups/s on 8 cores, alternating:

| | Before | After | `92ab653`, one later run |
| --- | --- | --- | --- |
| Leaders' state threads, cores | 3.69, 3.55, 3.57 | 3.52, 3.11, 3.46 | 3.30 |
| The same, µs per wake-up | 370, 369, 369 | 332, 385, 321 | 351 |
| Followers' state threads, cores, as a control | 1.34, 1.31, 1.30 | 1.31, 1.13, 1.28 | 1.22 |
| p50, ms | 38, 42, 41 | 34, 56, 32 | 39 |
| p99, ms | 94, 155, 126 | 111, 120, 106 | 123 |

**The warm budget is met without the store and the sockets. The cold one is not.** Cold time follows the distinct code, which fell by only 11%, and the
leaders gained about 10% per wake-up in two runs of three, but only about 2% against the followers, because they then wake up more often. In its profile the MACs of offers fell from 1.6 to 0.4% of the state thread, but decoding stayed at 3.3%: the
codec's own code and tables cost as many misses as the parsing that they save. Its gain is for warm nodes, and on the wire.

Of the remaining 44,000 bytes, 14,500 are generated protobuf code, 6,000 its runtime, 10,400 the JDK, and 13,100 ours. No class has more than 4.5%.

## The numbers' lifetime

A ring that overwrites numbers would lose the answers of a neighbour that lags, just when it is overloaded. Freeing them on `ABORT` and `COMMITTED` leaks those of
attempts that end otherwise. So the receiver acknowledges a count, the sender runs at most 2,048 ahead of it and remembers 4,096, and anything else travels in full. No
signal is lost, and the broker sees no numbers. A federation in which three of six domains ran `92ab653` confirmed all of its 1,012 setups and passed the audit.

## Wrong guesses, and what was not built

- The first benchmark drew every start at random, and the calendars were 19% of it. On the real load they were 0.4%.
- Numbers in `Signal` itself would save the codec's maps, but every retransmission and failover rule would have to know about them.
- A handwritten decoder of `Attempt` would save at most 13% of the warm time and 1.3% of a real leader's. Stored attempts would still need the generated one.
- Flat records instead of protobuf messages, for signals, the log and the store together, are the only way we see to a third of the cold cost and to no allocation.
  They would replace about half of the code that a setup touches, and every stored format.
