# What a change of a feed costs

## Problem

At 4c695a28, in a closed loop on 60 domains of one node, a setup took 1.2 ms of CPU in all nodes. An extension took 1.8, a replacement 6.0, a reroute 5.7, and the move of a protected feed 12.
The target for a replacement or reroute was 2.5 setups.

`scripts/bench-calls` now measures each kind of call through the API, `bench-outage reroutes` a reroute, and `SignalPathBenchmark` the handlers in one process.
Unless stated, the figures are from JVMs with C1, on a machine of 32 cores that other jobs shared.

## Roofline

A replacement is a setup and a release, plus the reads of the old allocation in each domain, the feed's row at the origin, and its deposit with three witnesses. So it cannot cost less than
a setup and a release. A protected feed doubles that, apart from the row and the deposit.

One process, a path of five domains, before the changes below:

| Call | Origin allocates | Origin logs | Transit allocates | Transit logs | Rows stored in a transit domain |
| --- | --- | --- | --- | --- | --- |
| Setup | 27 kB | 0.8 kB | 15 kB | 0.5 kB | 0.1 |
| Replacement | 322 kB | 5.6 kB | 143 kB | 3.4 kB | 7.1 |
| Extension of a protected feed | 424 kB | 5.8 kB | 17 kB | 0.7 kB | 0.1 |

We expected one dominant cost, and found none. No method of ours had more than 7% of a replacement, counting its library calls, and that was the parser of all messages. The same held for allocations, for reroutes,
and for the 18 nodes of a real federation, where the state threads had 81% of the samples and the collector 7%. The cost is the volume of protobuf messages that are built, copied and parsed.

## Changes

Each row includes the earlier ones. Times are the median of five rounds in one run, for all leaders and two followers in each domain. The rounds differ by about 10%, so only the sum is significant; the allocations are exact.

| Change | Replacement, µs | Origin allocates, kB | Protected extension, µs | Origin allocates, kB |
| --- | --- | --- | --- | --- |
| Before | 4,103 | 304 | 3,778 | 424 |
| A deposit is sealed once, not for each witness | 4,195 | 301 | 3,602 | 417 |
| The leader keeps the new attempt record and the rows of a change; a commit updates its overlap in place | 3,769 | 291 | 3,488 | 398 |
| Loops in place of streams in the feed's model; a revision is validated without reflection | 3,820 | 277 | 3,337 | 372 |

Three changes remove waits:

- An answer waited for the last deposit of any closed entry, which under load is one that is not durable yet. It now waits for the last durable one. This was not measured by itself.
- The answer to a group, a revision or the release of a feed took a barrier after its own entry. `LeaderLog.readRows` needs one only if the answer has read a row that is not durable, or no entry
  has become durable that was proposed after the call arrived. The extension of a protected feed now takes four entries at its origin, and its release two.
- The confirmation of a change has the deadline of a setup's.

## Through the API

`scripts/bench-calls small 500 4`, one run of each release at the same time. The new one also has the cheaper release and the deadlines.

| Call | CPU at 4c695a28, ms | In setups | CPU now, ms | In setups | Median latency, ms |
| --- | --- | --- | --- | --- | --- |
| Setup | 2.0 | 1 | 2.4 | 1 | 27, now 19 |
| Extension | 3.9 | 1.9 | 4.1 | 1.7 | 55, now 28 |
| Release | 3.2 | 1.6 | 2.8 | 1.2 | 51, now 39 |
| Replacement | 6.0 | 2.9 | 6.1 | 2.5 | 71, now 44 |
| Extension of a protected feed | 5.8 | 2.9 | 7.3 | 3.0 | 78, now 35 |
| Its release | 6.3 | 3.1 | 5.0 | 2.1 | 75, now 56 |
| A change of its bandwidth | 11.9 | 5.9 | 10.0 | 4.1 | 1,036, now 717 |

**A replacement reaches 2.5 setups there only because the setup has become dearer.** Its own CPU time is unchanged. The likely cause is that the deadlines buy their latency with more entries at this low rate; the entries were not counted.
Neither release keeps up with 500 changes of bandwidth a second on this federation: they finish 386 and 435.

`scripts/bench-calls jelvane 2000 4`, one run of the new release alone, on a quiet machine and without its audit:

| Call | CPU, ms | In setups | Finished a second | p50 and p99, ms |
| --- | --- | --- | --- | --- |
| Setup | 4.7 | 1 | 1,990 | 21, 26 |
| Extension | 8.0 | 1.7 | 1,974 | 51, 186 |
| Release | 5.9 | 1.2 | 1,969 | 56, 96 |
| Replacement | 11.6 | 2.45 | 1,885 | 274, 573 |
| Extension of a protected feed | 9.9 | 2.1 | 1,940 | 113, 158 |
| Its release | 10.7 | 2.25 | 1,608 | 418, 3,113 |
| A change of its bandwidth | 27.9 | 5.9 | 679 | 3,637, 10,093 |

The last row is above the capacity, and includes the cost of 1,858 answers 429. At this rate a setup's CPU time is mostly that of its entries. Near the capacity a setup is much cheaper, so the ratios
will be higher there. That case was not measured.

One run on the native image, on a busy machine, **missed the target**. At 2,000 calls a second a setup took 2.5 to 3.0 ms, and a replacement 9.4 ms, of which only 794 finished a second.
Two outages of 3,000 feeds took 11.6 and 11.5 ms for each reroute, or about four setups. These times include the 0.5 cores of the idle nodes.

## Not built

| Option | Expected gain, from the profiles | Why not |
| --- | --- | --- |
| Flat records for a change's request, decision and confirmation, each of which logs the whole reservation | Part of the 14% that parsing, encoding and storing take | A new layout for the ledger, deposits and recovery |
| Numbering a `HOLD` that has a context, so that its later signals are flat | 2 to 3% | It needs a new version of the sessions' frames. |
| Holding a backup at the same time as its primary | One of five rounds | A primary that takes another route would waste the backup's holds, and the two would race for their access link. |
| Queueing a revision before it is planned; a queued one is planned twice | A sixth of the origin's time for a queued call | Only the plan shows whether it has members, and an invalid one would wait for its error. |
| Labels by reference, for stop-5 | The size of a large group's entry | Rows, receipts, deposits and listings all read the labels from the reservation. |

## Answers without a barrier

For the answer to a group, a revision or the release of a feed, the call's own entry serves as the barrier of the read, unless a row in the answer has changed since.
