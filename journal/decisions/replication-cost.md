# Cost of an entry, and elections under starvation

## Problem

In a profile of the `medium` preset at 100 setups/s, `RaftReplica.poll` and the log writer took half of the nodes' CPU.
Every wake-up runs with cold caches, so its cost follows the amount of distinct code, not the bytes. The goal was to
halve the cost. **It fell by 24%.**

## Method

36 nodes, warmed for 15 s at 500 setups/s, then `perf` for 8 s at 100 setups/s. Old and new alternated, twice each, on a
machine that other work kept at a load average of 25 to 35. Absolute CPU per setup was too noisy to compare (old 25 and
29 ms, new 24 and 17 ms). So the figures are samples per 100 samples of the state thread *outside* `RaftReplica.poll`,
without socket writes. That reference also shrinks with fewer wake-ups, which understates the gain. All changes were in
one build, and each row is the samples under the code that the change replaced.

| Change | Before | After |
| --- | --- | --- |
| Followers apply in batches (300 ms or 32 KiB) | 12.6, 12.8 | 3.2, 4.1 |
| No scan of appended batches for voter changes | 8.8, 9.5 | 0.4, 0.5 |
| Compact encoding of fetches (`FetchMessages`), no pattern switch | 10.3, 10.1 | 2.8, 2.7 |
| A validated fetch gets its records without a second pass through the library | 4.7, 5.2 | 1.3, 1.8 |
| The log writer wakes the state thread only on demand (the writer's side only) | 2.6, 2.0 | 0.3, 0.2 |
| The leader applies its proposals from memory, and followers read the log in batches | 2.6, 2.3 | 0.7, 1.0 |
| **All of replication** | **132, 134** | **102, 102** |

Not separated: the early return of a poll without work, lazy batches every 180 ms instead of 100, no wake-up after a
progress write, and cached segment look-ups. Idle, 36 nodes used 0.13 to 0.17 cores in both versions.

p99 was 38 and 50 ms before, and 162 and 33 ms after. The 162 ms is unexplained. An earlier pair at a load average of 70
to 90 gave 98 ms before and 119 ms after.

## What remains

| Part | Samples | Why it stays |
| --- | --- | --- |
| The library's `poll`, without syncs | 33 | Streams and hash sets in `LeaderState`, the commit purgatory, request tracking. Only a fork changes them. |
| `pwrite` of the log | 23 | One synchronous write per member of a majority. Only fewer entries reduce it. |
| The log writer's hand-off | 7 to 8 | Mostly the futex and the executor's queue. |
| The broker's own encoding and commit | 5 | Not replication. |

Not built, so not measured:

- **An inline sync on the leader** could save at most the hand-off. It would block signals and answers for every sync.
- **Park and unpark instead of the executor** keeps the futex. The queue's own code was under 1% of the nodes' samples.
- **Rarer progress writes** (3 samples) would widen the documented window in which a rollback is missed.
- **Larger follower batches.** At 256 KiB a batch would delay an acknowledgement or an election eight times as long.

Wrong guesses: `Progress[].clone()` for each header looked free, but is a call into the VM under C1 and took 37 of 6,500
samples. The header now encodes a view. The scan for voter changes was expected to be minor, and was as large as the
codecs. It has no switch, so `RaftClientFactory` moves its position past every offset by reflection. That is sound only
because the voter set is static. Followers still verify each batch's checksum when they append it.

## Elections under starvation

Extending only the follower's fetch timeout is not enough: the leader's quorum check, the request timeout and the
detection of silent connections also end in an election. So the one clock that all of them read, `ReplicaClock`, runs
slower in proportion to recent stalls. A follower mostly sleeps and may see no stall of its own, so the leader sends its
figure in each message. A stall counts as at most 200 ms, so that one pause does not slow the next failover. There is no
rule for the first seconds of a process: a cold JVM's long polls count as stalls.

In the simulation, members that stall repeatedly for up to 1.5 s hold no election. Without the factor, that test fails
for every group size. On real processes, 36 cold nodes were confined to two cores that other work also used, for a
burst of 15 s, one run each:

| Setups/s | Elections before | Elections after | Confirmed before | Confirmed after |
| --- | --- | --- | --- | --- |
| 300 | 37 | 4 | 8% | 27% |
| 1,200 | 26 | 8 | 5% | 3% |

Both rates are far more than twice what those cores could serve, so the goal of no election at twice the highest rate is
not verified. In a third run, at 6,000 setups/s, the remaining elections were all in three origin domains, whose nodes
missed 5 s handshake timeouts. No timeout that still allows a failover covers such stalls.

Without starvation (18 nodes, 300 setups/s), six paused leaders were replaced in 605 to 667 ms. The slowest request
took 751 ms, and the audit passed.

## Review of an earlier test change

`RandomFaultTest` waited for `ready` before it destroyed a second disk, because one seed had destroyed both copies in a
group of two. The reason is valid: no system survives that. But the wait was weaker than necessary. It applied to every
group size, and `ready` also needs a current leader, so a second loss during an election or a partition was skipped.
Groups of three or more now wait only until the member is not `recovering`, as they did at first. 3,500 seeds pass.

## The election timeout at full scale

Pausing the three busiest leaders of the full federation cost the slowest request 1.09 s with a timeout of 550 ms (one run, on a busy host), and 0.75 to
0.82 s with 450 ms. But with 450 ms, three bursts at 15,000 setups/s held 0, 5 and 1 elections. With 500 ms, two such bursts held none. A failover can
still look like a standing queue to an origin, which then sheds a few requests; their `Retry-After` of 1 s makes them the slowest.

## Lazy followers by themselves

With every second domain of the full federation replicating to all followers at once (the method of roofline.md, one run), those domains' followers used
56% more CPU and woke up 75% more often, and their leaders used 5% more. Equal halves were not run as a control.
