# The CPU of a setup near capacity

## Problem

At 15,000 setups/s, 32 cores leave about 2 ms of CPU per setup. The question was which work could be dropped, shared or postponed.
**The changes below save about 6% of it, all on followers and store threads. The leaders' state threads did not get cheaper, and a leader with a machine of its own lost about 4%.**

## Method

A quarter of the kickoff: 15 domains and 45 JVMs (C1, the flags of `cluster up`) on an 8-core virtual machine, with 20,000 preloaded and a new federation for each run.
*Capacity* is 40,000 setups with 1,000 open. CPU time is each thread's `schedstat`, in µs per setup and summed over the nodes. The same build varied by 40% with the host.
Neither the native image nor the full federation was measured here. The latter has three followers per domain instead of two, and longer paths.

## The budget

Shares of all samples of all processes, from one profile of each build just beyond capacity. *Before* is `f4813b8`. *After* has the three changes below.

| Part | Before, % | After, % |
| --- | --- | --- |
| **Leaders' state threads** | **46** | **50** |
| HTTP/2 and its TLS; JSON | 6.4; 1.6 | 7.7; 1.8 |
| The origin's logic; routing | 2.6; 0.3 | 3.2; 0.4 |
| Decoding, validating and encoding signals | 4.6 | 4.8 |
| Admission and the signal handlers; MACs and receipts | 4.3; 1.3 | 4.5; 1.2 |
| Serializing and applying records | 5.6 | 6.6 |
| Handing rows to the store; lookups | 3.6; 1.4 | 2.4; 1.7 |
| Raft; the peers' sockets and TLS | 5.3; 4.3 | 5.7; 4.6 |
| The event loop, and stacks that the profiler could not walk | 5.2 | 5.3 |
| **Followers' state threads** | **23** | **21** |
| Parsing; applying; Raft, syncs and sockets | 3.3; 11.0; 8.5 | 3.6; 8.2; 9.1 |
| Store writers; RocksDB's threads | 8.2; 4.2 | 5.7; 3.9 |
| Collector; log threads; compiler | 4.2; 3.0; 1.4 | 5.7; 3.5; 1.6 |
| Load generator | 9.4 | 8.2 |

Routing, MACs, calendars and timers, which we had suspected, are small. The largest single cause was protobuf, with a quarter of all samples in an earlier profile, and 11 points of that sized and wrote messages.

## Changes

1. **A store batch ends by its appended rows** (`9355c1f`, `2fb29bf`). Every batch writes the current witnesses and the holds in flight, and their size counted toward its 480 KiB. So a busy node
   spent much of each batch on rows that the next one replaced. A segment key that another path has overtaken is now also answered from the buffer; that part was not measured by itself.
2. **Rows are copied from the log's bytes** (`506d3f7`). The decision, the allocation, the event, the segment and the witnesses are parts of two log records. `EncodedMessage` slices and joins them.
   Leader and follower still share one implementation, and no format changed.
3. **The generator scans for timeouts only when one is due** (`652c0fc`). The scan was 21 and 26% of the generator's samples beyond capacity, and is now 1%.

Each by itself at capacity, two alternating runs:

| | Store writers, µs | Followers' state threads, relative to the leaders' | Collector, µs |
| --- | --- | --- | --- |
| Before | 139, 149 | 0.46, 0.49 | 99, 103 |
| Change 1, with batches of 896 KiB | 107, 101 | 0.48, 0.48 | 125, 121 |
| Also changes 2 and 3 | 104, 87 | 0.41, 0.41 | 126, 110 |

Batches of 896 KiB were a mistake. Against 448 KiB, in four runs each, they saved the writers 20 µs and cost the collector 17, and 3 MiB per node. The batches of 448 KiB still cost about 1.5 MiB per node.

Together, with the other commits up to `aad1e53`: medians and ranges of eight alternating runs on three machines.

| | Before | After |
| --- | --- | --- |
| Capacity, setups/s | 3,340 (2,680 to 4,200) | 3,590 (2,680 to 4,190) |
| All nodes, µs | 1,740 (1,523 to 2,133) | 1,635 (1,471 to 1,916) |
| Leaders' state threads | 855 | 860 |
| Followers' state threads | 433 | 359 |
| Store writers | 167 | 128 |
| Collector | 110 | 117 |
| p99 at 750/s, ms | 52 (41 to 99) | 47 (42 to 88) |
| p99 at 3,000/s, ms | 320 (131 to 3,901) | 270 (143 to 1,083) |

Only the followers' and the writers' gains exceed the noise. We had expected the leaders to gain 5% from change 2. They save 1.2 points when they hand rows to the store, and spend about as much on slicing.

## Followers that keep a backlog: built, and removed

`19171d3` lets a follower receive, sync and acknowledge, but apply nothing while entries keep arriving, up to a bound. `75681bc` removes it.

| Bound | p99 at 3,750/s, ms | Without it, alternating |
| --- | --- | --- |
| 2 MB, for 8 s | 1,236, 1,022, 277 | 238, 2,003, 1,239, 365 |
| None, for 8 s | 140, 186, 117 | The same runs |
| 8 MB, for 15 s, with the three changes | 131, 127, 118 | 242, 463, 163 |

| With 8 MB | With | Without |
| --- | --- | --- |
| 750/s straight after the preload: cores | 4.0, 4.2, 4.2 | 4.5, 4.3, 4.5 |
| The same: p99, ms | 46, 34, 35 | 44, 42, 51 |
| The busiest leader killed at 1,500/s: slowest request on a quiet host, ms | 336, 415 | 271, 412 |
| The same on a busy host | 781, 781 | 460, 534 |

It does win during a burst, by more than the 8% that roofline.md estimated: without a bound, about 22% of the nodes' CPU disappears from the burst. But:

- It saves nothing. Applying already runs with warm caches, and a hold that ends within its batch was already never written. The work moves behind the burst, so a sustained rate gains nothing once the bound is reached.
- A bound that helps, 8 MB, cost a failover on a busy host 250 to 320 ms, where the goal for the whole failover is 250 ms.
- A follower authenticates callers and trusts neighbours by its applied configuration, which would be minutes old at a moderate load. A safe version must scan the backlog for configuration changes, and start to apply when the leader falls silent.

## Holds that only the origin logs: no gain to be had

A throwaway build bounds the gain. Transit domains answered `HELD` without waiting for their hold, and did not hurry its entry. They still appended the record, because the commit would have to carry the same bytes.

| Two alternating runs | `f4813b8` | Unsafe |
| --- | --- | --- |
| p50 at 750/s, ms | 27, 24 | 25, 20 |
| p99 at 750/s, ms | 45, 30 | 62, 34 |
| p99 at 3,750/s, ms | 568, 164 | 954, 176 |
| Capacity, setups/s | 3,559, 4,478 | 3,794, 4,352 |

The holds of a path are replicated in parallel, and the origin still waits for its own. Under load every domain also writes an entry per interval anyway, for the commits. So the change removes neither a round nor an entry.
It was therefore not model-checked. A safe version would need:

- A logged escrow of capacity per link and interval, which covers all volatile holds, so that a new leader does not oversell.
- A way to end that escrow. A new leader must hear from every origin that could hold a vote, so one unreachable origin causes false refusals.
- A `COMMIT` that rebuilds a lost hold from its MAC, and never after an `ABORT` or `RECOVER` that the leader has forgotten.
- Admit decisions of attempts that are refused further on, which must be durable before the client sees them.

## One transit domain on its own machines

The method of io-threads.md on five machines instead of nine, for 45 s, with 4,500 open requests. The hub's leader had a machine of its own, and its followers shared theirs with origins and generators.
Its state thread was 82 to 94% busy, and no request was refused. These runs were not audited.

| Alternating | Setups/s, warm-up included | The store's writer, % of a core |
| --- | --- | --- |
| `92ab653` | 19,200; 17,900; 19,100 | 18 to 21 |
| `f4813b8` | 31,500; 32,600; 30,600 | 57 to 64 |
| **`2fb29bf`** | **28,600; 30,400; 30,400** | 31 to 34 |
| Then: a slightly later commit | 30,400; 30,100; 28,900 | 34 |
| The same without change 2 | 31,500; 30,800; 30,900 | 58 |

That is 1.6 times the release, as on nine machines, where the release reached 25,900/s and `56cb937` 40,500/s. **No run here reached 40,000/s.**

Change 2 costs this leader about 4%. It already left serialization to the writer, so it only gets the slicing. The change stays because it saves 13 to 17% of the followers' state threads, and the
kickoff on one machine is the main job. Slicing on the writer might remove the loss, and was not built.

## What is left

- The quarter sustains about 3,000 setups/s, which scales to 12,000, but the full federation of JVMs reached 4,500 to 7,500. The busiest leader takes 70 to 140 µs per setup of the *whole* federation, so we infer
  that its state thread limits the full one. A higher priority, I/O threads or a larger young generation for the hubs alone were not tried.
- `-Xmn32m` cut the collector from 110 to 34 µs in one run. It costs up to 20 MiB per node.
- Not built, each worth 1% or less by the profile: copying a reservation's bytes into its final row, building blocks without a copy of each row, and followers that skip the offers' refund tiers.
