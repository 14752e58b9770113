# The cost of a release, and the final whistle

## Problem

A release cost two setups of CPU in all nodes. The final whistle (`scripts/bench-whistle`) had a p99 of 23 s for its setups and 17 s for its releases. The goals were one setup, 150 ms and 500 ms.

| On a path of five domains | Setup | Release before | Release now |
| --- | --- | --- | --- |
| Replication rounds in sequence | 3 | 8 | 6 |
| Entries in all domains, without other load | 10 | 11 | 6 |
| Signals on each border | 4 | 2 | 2 |
| Log bytes | 2,781 | 7,621 | 7,621 |
| Rows in a transit replica | 0 | 5 to 7 | 5 to 7 |

An entry costs about 0.7 ms across its domain. So at a kickoff's rate the entries set the roofline, and a release could cost less than a setup. Near capacity the work per record does, and there it cannot:
the refund rules need the whole attempt record in every domain, twice, and two sealed receipts.

## Steps

One process with a leader and three followers for each of five domains, on RocksDB, without sockets or Raft, with C1 and 20 calls at a time. The machine had a load of 55 to 230, which
changes all times alike, so the table has the CPU time over that of a setup in the same run. Each row is one run. This measure omits the fixed costs that dominate a setup.

| Step | All threads | Leaders | Followers |
| --- | --- | --- | --- |
| Before | 7.1 | 6.4 | 6.1 |
| Replicas store the logged bytes of the attempt record, and read seven fields of it | 5.0 | 5.3 | 3.0 |
| Leaders: no copies of receipt lists, no parsing of the attempt, a decoded index bucket, and no streams in the refund | 4.7 | 4.4 | 3.2 |
| The origin's credit and its released reservation share an entry | 4.2 | 4.5 | 3.2 |

The last two rows differ by little more than the noise, because this harness charges almost nothing for an entry. Three changes removed entries, and `ReleaseRoundTest` counts the rest:

- A transit domain asked for prompt replication of its freed allocation, which nothing awaits. Its credit now joins that entry.
- The origin made its credit durable before it logged the released reservation.
- The answer then waited for a barrier, although it is a durable, final outcome like a confirmation.

**The window.** Its target allowed three pacing delays, but a release waits for one in each domain. On a busy machine the window therefore shrank without any queue, and setups waited behind the queued releases.
The target of a release now has one more delay for each domain. On the preset `small` at 400 calls/s and a load of 120, the setups' p99 fell from 639 to 236 ms (one run each, on a noisy machine).
On the full federation, which the whistle no longer saturates, it gained nothing beyond the noise.

## Result

The preset `jelvane` as native images on 32 cores, with the other speed work of 0.5.0 until then. The gain of the whistle is shared with the cheaper changes of feeds.

| Whistle at 6,000 calls/s, one run each | Cores | p99 of setups | Of extensions | Of releases | Audit |
| --- | --- | --- | --- | --- | --- |
| 20 s | 21.9 | 134 ms | 224 ms | 217 ms | Clean |
| 20 s, with the earlier target of the window | 22.5 | 139 ms | 241 ms | 221 ms | Clean |
| 10 s | 21.4 | 104 ms | 174 ms | 181 ms | None |

**A release misses its goal of one setup.** At 3,000 calls/s for 5 s, releases took 10.1 cores and setups 8.4, which is 1.2 setups (one run, with the idle cost in both). Their p50 was 53 ms and their p99 151 ms.
Before, the ratio was 2.2 on the preset `medium` at 1,000 calls/s.

## Options that were not built, and what failed

- **A flat layout for the release records.** Reading the few fields from the protobuf bytes needs no new format, and serves the logs of earlier releases too.
- **Rows that hold only what a release changes** would halve the log bytes. But the recent attempt records, the pending credits and a neighbour's scan need the hold, and would have to read the ledger. The estimated gain was 12%.
- **Relaying `RELEASED` before the credit is durable** would leave three rounds. A transit domain's time and outages would then have to be durable first, which brings back the entry that it has just lost.
- **One record in a transit domain,** written at `RELEASED`, needs a timer for a dead neighbour, and frees the capacity later.
- **Evicting a released record from the leader's cache** changed neither the CPU time nor the collector's (4.0 and 4.2 s against 3.9 and 4.1). The collector copies mostly the store's write buffers.
- **Wrong guess:** that `RELEASE` and `RELEASED` need flat signals. Their codec takes under 2% of the state threads.

Releases in random order cost about half as much again as those in the order of booking, since each then reads a ledger block on another thread. No function has more than 3% of what remains.
