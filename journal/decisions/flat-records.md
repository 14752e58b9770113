# Plain objects and flat codecs on a setup's path

## Problem

A saturated transit leader of `afa51d9` needed about 25 µs per setup, and a prototype with the same work 10. For each setup every replica
parsed or built a `Hold` with its `Decision`, `Allocation` and two ID strings, and a leader built a message for every offer and refund tier.
The origin logged the whole `Reservation` twice. signal-path.md had ended with the guess that only flat records would help.
The budget was 10 µs on a hot leader (16 at most), 2 µs for a follower's applying, and 95 µs more at the origin.

## Steps

`SignalPathBenchmark 10 10000 0` with C1, which like the native image has no profile to optimize with. All eight commits ran at the same time, three
times, on a machine with a load of 90 on 32 cores. A cell has each run's median round, in µs of thread CPU time per setup. The store discards
its writes, so the benchmark misses what a step saves there.

| Commit | Step | Transit leader | Transit follower | Origin's leader | Origin's follower |
| --- | --- | --- | --- | --- | --- |
| `0f450bc` | Before, with the library's MACs and receipts | 33.1, 34.6, 35.7 | 9.0, 9.4, 9.8 | 62.7, 68.5, 69.6 | 20.6, 21.9, 22.4 |
| `5184efa` | Flat hold and commit records | 32.2, 32.4, 35.2 | 9.4, 9.6, 10.3 | 67.8, 67.9, 72.2 | 21.5, 21.6, 22.8 |
| `f0fbae4` | No rows per setup (ledger.md), and the transaction | 29.5, 27.1, 26.7 | 6.5, 5.8, 5.7 | 65.4, 58.9, 55.6 | 19.0, 17.1, 16.4 |
| `4b1d00b` | Flat signals | **22.4, 18.5, 19.7** | 6.3, 5.5, 5.7 | 58.8, 52.4, 54.4 | 18.4, 16.0, 16.6 |
| `5d5d746` | Feeds and credit, as a new baseline | 21.0, 19.9, 17.5 | 5.9, 6.0, 5.2 | 62.4, 61.7, 56.0 | 18.8, 18.6, 16.6 |
| `58b08c1` | Witnesses only at checkpoints | 20.5, 19.2, 20.0 | 5.7, 5.3, 5.6 | 62.2, 58.1, 63.4 | 18.6, 17.5, 18.7 |
| `b77a423` | The request is logged once | 20.1, 19.6, 17.7 | 5.5, 5.4, 4.8 | 56.7, 54.8, 49.2 | **12.7, 12.5, 11.2** |
| `e9aee2b` | Flat offers and cached routes at the origin | 17.8, 20.3, 17.6 | 5.1, 5.7, 5.0 | 47.3, 54.4, 49.1 | 11.5, 13.1, 11.6 |

Flat records gained nothing by themselves, because the rows still needed the messages. They made the next step possible.
The origin logs 788 bytes per setup instead of 1,053, and a transit domain 531 instead of 573. A transit domain sends 511 bytes instead of
373, because flat offers have no varints.

## One transit domain

`scripts/bench-transit 500000`, alternating, on an otherwise idle 32-core virtual machine. Its host withheld 2 to 8 cores on average, and the
origins and the generator shared the machine. The figures include every other change between the two commits.

| | `afa51d9` | `0c11c85e` | Budget |
| --- | --- | --- | --- |
| Leader's state thread, µs per setup | 22.8, 21.6, 24.7 | 18.9, 17.9, 13.5 | 10; 16 at most |
| Leader's process | 56.1, 52.0, 60.0 | 35.9, 32.7, 24.7 | |
| The busier follower's state thread, with Raft | 10.7, 10.3, 10.7 | 7.0, 6.7, 5.6 | 2 for applying |
| Its process | 32.3, 30.1, 32.3 | 11.8, 11.4, 9.5 | |
| Setups/s | 31,073; 33,218; 20,685 | 30,978; 35,168; 57,397 | 100,000 on its own machines |

**Both budgets are missed.** The leader was within 16 µs only in the run with the fewest withheld cores. Its state thread was 59 to 77% busy,
so these rates are not its limit. In a profile, signal handlers had 58% of that thread, durable entries 19%, and Raft 14%. Applying had 66% of
a follower's, of which calendars had 23 and the ledger 21. A larger calendar buffer came after these runs (compact-calendars.md).

## What remains

`perf` on the preset `medium` as native images at `e9aee2b`, with 150,000 setups in a closed loop, on 8 cores of the same busy machine. One run:
571 µs per setup in all nodes, with the profiler.

| State threads | µs per setup | Of that |
| --- | --- | --- |
| The origin's leader | 150 | Collector 16%, HTTP input with `reserve` 21%, `HELD` to the commit record 11%, the answer 9% |
| The other leaders together | 156 | Signal handlers 40%, of which the MACs and the receipt 9; durable entries 12%; system calls 15% |
| The origin's followers | 51 | Applying 59%, collector 15% |
| The other followers together | 86 | Applying 48%, of which the ledger 20, decoding 9 and calendars 7; writing the log 23% |

No function has more than 7 µs. The largest are first touches of an object after a context switch: hash map lookups, and the
bytes of a record when its entry becomes durable.

## Options

- **Agrona's buffers**, for which SBE generates code, need `--add-opens java.base/jdk.internal.misc`. A cluster's stored commands, the tests
  and every tool would need the flag. The generator accepts no other buffer type, so the build replaces the type's name by `FlatBuffer`,
  which uses `VarHandle`s on an array. It runs in the image and with the flags of `bwbroker node`.
- **A primitive map with a keyed hash** for attempts needs a secret on the I/O thread, and a second structure for the order of arrival.
  `AttemptKey` caches a plain hash and is `Comparable`, so a `LinkedHashMap` turns forced collisions into a tree.
- **Integer indexes for links and neighbours** change with the directory, and a record must decode without it years later. Names are shared
  strings instead. Looking up calendars and the topology by them takes about 4 of the 571 µs.
- **Lists of waiting attempts instead of closures** were not built. The largest closure had 0.7% of a transit leader's samples, which
  include its first touch of the attempt.
- **Numbers in the signals.** signal-path.md rejected them because every resend rule would have to know them. As a hint that the codec checks
  against its ring they need no rule, and the codec lost both of its maps.
- **Short forms of version 2** are no longer sent. A neighbour of that version then sends only short `HOLD`s, which need no state. Half of the preset
  `small` on `afa51d9` and half on `e9aee2b` confirmed all of 8,600 setups and passed the old release's audit.
- **Open reservations only at checkpoints**, like the witnesses, was not built. The write buffer's maps take 7 of the 571 µs.

## Failures

- Skipping the first route search of a plain request also skipped the check of its destination. The search is now passed on instead.
- The new reader treats an attempt with reordered fields as not canonical, which the old size comparison accepted. Stored ones still decode.

## A setup in a transit domain

1. `HOLD` arrives with the serialized attempt. The leader reads it in one pass into a `LocalAttempt`, checks its rules and calendars,
   appends a hold record, and passes the same bytes on.
2. `HELD` returns with the offers of the downstream domains. The leader checks their ranges in place, puts its own offer in front, and
   passes them on once its hold record is durable. The thread that encodes this `Vote` computes its MAC, and seals the receipt for step 3.
3. `COMMIT` arrives with the receipts of the upstream domains. The leader copies the offers and receipts into a commit record, adds its
   own receipt, and passes the receipts on.
4. `COMMITTED` returns, and is passed on once the commit record is durable.

Each follower decodes the two records into a `LoggedHold` and a `LoggedCommit`, and applies them with the leader's code. No node builds a
decision, an allocation or a charge. Those are derived from the two records [when somebody reads them](../../docs/internals/storage.md).
