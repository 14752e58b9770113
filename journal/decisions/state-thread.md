# A transit leader's state thread

## Problem

The state thread of a transit leader limits its domain. It needed 18 to 19 µs per setup on a busy machine and allocated 8.9 KB; the budget was 12 µs. In async-profiler's samples
it mostly waited for cache misses: a setup is touched six times, with thousands of others in between. MACs and the receipt took 2.6 µs.

## Result

`scripts/bench-transit 500000`, alternating, on 24 cores of a nearly idle machine that also ran the origins and the generator. The later build has every change of this
page, and the other commits of those minutes. **The goal of 100,000/s is missed.**

| | `d488aee` | After |
| --- | --- | --- |
| Setups/s | 58,792; 58,829; 41,693 | 68,290; 62,193; 48,623 |
| Leader's state thread, µs per setup | 14.4; 14.5; 17.6 | 10.4; 10.5; 12.4 |
| Leader's process | 26.4; 26.2; 33.1 | 23.3; 24.8; 28.9 |
| An origin's state thread | 49.3; 50.3; 62.5 | 46.2; 47.2; 57.1 |

`scripts/bench-transit 400000`, both builds at the same time on a 32-core machine with a load of 50 to 60, so the rates mean nothing. **There the budget is missed.**

| µs per setup | `5656589` | With the seven changes below | The same, with the profiler attached |
| --- | --- | --- | --- |
| Leader's state thread | 18.4, 18.4 | **14.3** | 16.3 |
| Leader's process | 33.9, 33.6 | 31.5 | 35.8 |
| The busier follower's state thread | 5.8, 5.7 | 5.3 | 6.2 |
| An origin's state thread | 57.1, 58.5 | 57.9 | 67.5 |

The preset `medium` as native images, also side by side, needed 462, 493 and 489 µs per setup in user mode instead of 491, 517 and 525. That build also had both
substitutions of the last section.

## Each change

These are the affected frames in one profile before and one after all changes. Runs of each commit by itself gave no result, at a load of 200.

| Commit | Change | Before, µs | After |
| --- | --- | --- | --- |
| `a2f3794` | The thread that encodes a vote signs it and seals the receipt | 2.6 | 0.4 |
| `71c8e37` | A frame's participations are loaded in one loop, which io-threads.md had rejected. Lookups and validation: | 3.0 | 2.0 |
| `e60b2b2` | Offers are read without decoders, of which escape analysis had left 0.8 KB per setup | Not separable | |
| `4229e66` | Linear search in calendar nodes; live counts without boxing | 0.7; 0.3 | 0.6; below 0.1 |
| `ebce4a5` | The ledger hashes no strings, and reads no store for a new bucket. Decoding rose from 0.3 to 0.7, so the leader gained little. | 2.0 | 1.4 |
| `f22bdbf` | Three copies of an entry fewer. Appending and answering fetches showed no gain: | 1.2 | 1.2 |
| `393773e` | A record is copied into its entry when it is appended | 0.45 | About 0.3 |

The first change only moves work: the peers' I/O thread needs 11 µs instead of 7.7, so it is close to being the next limit.

Profiles have impossible stacks, such as `HashMap.getNode` calling `clock_gettime`, even with `-XX:+DebugNonSafepoints`. Part of `getNode` is therefore misattributed.

## The runtime

| Option | Result | Kept |
| --- | --- | --- |
| Transparent huge pages for `bwbroker node` | 15.6 against 16.5 µs in one simultaneous pair. The table above is without them. Pauses and memory were not measured. | `4bdfe2d` |
| Also the parallel collector | 14.9 in the same run | No: its full collections are unbounded |
| The CRC instruction for heap arrays in the image, for kafka-raft's batches | 5.6 µs of lookup tables per setup became about 2 | Yes |
| `memmove` for array copies in the image | We expected most of the scalar loop's 14 µs. The samples moved to `memmove`, so they are probably cache misses. | No |

## What remains

In the image the collector has 32 of about 590 µs per setup, and `HashMap.getNode` 18. An origin's profile is flat. On C2 its state thread has 57 µs, of which RocksDB's
lookup of the new request ID is the largest part with 4.7, and its clients' I/O thread 25, of which JSON is a quarter. `e119c38` removed one map lookup there, and was not measured.
