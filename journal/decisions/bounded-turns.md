# Bounded turns of the state thread

## Problem

[Keep-alives](busy-leader.md) let a busy leader keep its term, but its other calls still waited for each turn ([stop-5](../bugs/stop/stop-5-quadratic-backups.md)).

A temporary probe logged the processor time of every iteration of the state thread above 8 ms, and sampled its stack. The origin had three JVM nodes and one neighbour, on a shared machine with a load of 40 to 130.
Each figure is the longest turn in the last repetition of its case, in one run. *Large labels* are 5 kB, which each member inherits.

| Case | Leader before | Leader after | Follower, before and after |
| --- | --- | --- | --- |
| A group of 256 plain members | 23 ms | 9 ms | up to 8 ms |
| A group of 256 backups with large labels | 96 ms | 28 ms | 48, 46 ms |
| The same for a feed of 513 reservations | 157 ms | 30 ms | 53, 46 ms |
| A group that revises 256 feeds | 94 ms | 27 ms | 33, 36 ms |
| A revision of 256 parts with large labels | 229 ms | 51 ms | 96, 92 ms |
| Its quote | 130 ms | 24 ms | none |
| The release of a feed of 769 reservations | 188 ms | 86 ms | 26, 23 ms |
| Listings of 1,000 rows and of all charges and allocations, and `reconcile`, with 6,000 reservations | none above 8 ms | not repeated | none |
| An outage and its reroutes | 147 ms | 60 ms, with fewer reservations | 19, 11 ms |
| A takeover by a cold follower, during reroutes and eight groups | 262 ms | 194 ms, with fewer reservations | |

Listings were already off the thread, and outages already end a batch after 20 ms. A neighbour needed 27 to 95 ms for the 256 releases that arrived together. One read of its socket takes at most 512 KiB.
Expiry is no burst: pruning 80,000 reservations that end within one minute took 0.3 ms for each calendar. With distinct times over a day, as after a long downtime, it took 41 ms.

So the long turns were the steps of a group: its plan, decision and confirmation, and the start of its releases. Three parts were also quadratic:

- The validation of each member of a revision grouped the whole feed by route, although it needs only the member's own paths. That was 60 of the plan's 99 samples.
- The confirmation built the feed's state for each member, for a branch that only a recovery takes: 44 of 93 samples.
- The quote of each member read the attempt records of all its siblings from the ledger.

## Options

| Option | Result |
| --- | --- |
| Write each step in several entries, with a durable cursor | Not built. It alone also bounds a follower's turn. But failover, deposits, recovery and the model all derive a group's phase from one entry. |
| Pause a step only for consensus, and queue all other work | Not built. Keep-alives already do that much, and other calls would still wait. |
| Lock the group's feeds between pages | Not built. Outages, terminations and releases write those rows, and each would need a way to wait. |
| One budget for each turn, shared by all groups | Not built. It would queue the thousands of small revisions of a final whistle, which cause no long turn. |
| **Prepare the entry in pages, optimistically, and append it whole** | Chosen. The log and every rule of failover stay the same. |

A `Job` runs its first 16 elements at once, so a small group never yields. Then the scheduler runs one page of one job in each turn, of at most 16 elements and about 5 ms. Plans take turns by customer, and the plan of an expired call is dropped.

A `Draft` is a job that records the keys which it reads, and stages what it appends. A write to one of those keys discards it. After three conflicts it runs in one turn, so that it cannot starve.
Every group takes this path, so all scenarios test the staging. The random runs on the abstract back end, also those with rollbacks, passed 150 seeds each with a page size of 1.

A new leader also starts its negotiations in a job. A turn's due timers end after 20 ms, and its held calls after 5 ms.

## Results

The leader ran for 5 ms of every 100 ms, and got five groups of 256 backups with large labels, which is more than it can serve. One client made plain setups meanwhile, and in two runs another read a reservation.

| | Before, 6 runs | After, 6 runs | Groups of one member, 1 run |
| --- | --- | --- | --- |
| Elections | 0 | 0 | 0 |
| Longest turn, in 5 runs | 126 to 161 ms | 38 to 63 ms | none above 8 ms |
| Read, median | 3.6 and 5.2 s | 0.4 and 0.5 s | |
| Read, maximum | 8.0 and 9.5 s | 3.5 and 4.0 s | |
| Setup, median | 5.5 to 9.4 s | 1.3 to 2.9 s | 0.7 s |
| Setups answered with 201 | 7 of 28 | 42 of 62 | 5 of 5 |
| Groups confirmed without a retry | 26 of 30 | 14 of 30 | 5 of 5 |

The other groups were not recorded, and got a retryable status or timed out: they now share the processor with the other calls.

The plain path is unchanged. In three alternating runs of `SignalPathBenchmark 10 10000 0` the origin took 65 to 76 µs for each setup before, and 61 to 77 µs after. It allocates 115 bytes more, of 26,700.

## Wrong guesses

- The first tests of conflicts repeated a revision, or terminated one of its parts, between two pages. They also passed without the detection of conflicts. The release of an extension and the reuse of a request ID fail without it.
- Admission at first followed the paged plan, so a flood of large groups was planned before it was shed, and an admitted one was planned twice. `FlowControlTest` showed it. A large group that changes no feed is now admitted first.
- The script that counted elections passed in all runs, also before this change, so it was deleted.

## What is left

- An entry is appended, replicated and applied whole. With large labels that is 1.4 to 2.9 MB for 256 members, mostly the serialization of rows for the store and the deposit. Inheriting labels by reference would remove most of it.
- The answer to a group reads all its members in one turn, and one feed's revision is planned in one. Each took 20 to 30 ms.
- A page of 128 releases is written in one turn.
