# The priority of a busy state thread

## Problem

On a busy machine the image had finished only 794 of 2,000 replacements a second. On quiet machines it finishes all, with a p99 of 171 to 227 ms, and the hub's state thread runs for 58 to 73% of the time.
On a busy one, at 1,200/s, that thread ran for 24% and waited for a core for 65%, and 967/s finished. **So the limit is the hub's share of a core,** and no window or timer. With a whole core it would be about 2,700/s.
We did not trace the resizes of protected feeds, which change two reservations each.

The hub also waited for 31 to 37% in [each collapse](burst-start.md), beside five or six idle cores. We infer that Linux queues the threads that it wakes on its own core, and gives each an equal share.

## Options

| Option | Result |
| --- | --- |
| A core for the hub, or balanced CPU sets | [Worse, or needs the load in advance](sustained-rate.md) |
| A positive nice value for the others | The pacing then ignores them, and other processes starve them |
| I/O threads for the hub | They cost cores at a kickoff, and cannot be switched while the node runs |
| **Nice -10 while the thread runs for 35% and waits for 10%** | Below. It needs `CAP_SYS_NICE` or `RLIMIT_NICE`; without them nothing changes. |

A JVM does not do it: a node with its own machine waits for no core, and a small federation saturates none.

## Result

The preset `jelvane` on 32 EPYC cores, one pair of federations for each row. About 20 of the 240 nodes raised their thread. Cells are without; with.

| Load | Setups/s | p99, ms | The hub waits, % |
| --- | --- | --- | --- |
| Closed loop of 2,000 | 24,280; 25,574 | | |
| Then 37,000/s for 10 s | 29,019; 36,563 | 6,685; 774 | 27; 12 |
| 37,000/s for 15 s, with 1.7; 3.6 stolen cores | 20,756; 28,179 | 20,709; 12,714 | 38; 26 |
| 33,750/s for 30 s | 33,525; 33,587 | 307; 461 | 8; 4 |

In the first two rows the run without it also waited longer for the host, 6 s against 1 in all. Both of those bursts built a backlog, and only the one with the priority drained it.

**It adds capacity, but 33,750/s still misses a p99 of 250 ms.** Most seconds had 135 to 210 ms, and single ones up to 909. The run with that second had a collection of 77 ms; we did not show that this was the cause.
A machine's first run collapsed with the priority too. So did one at 40,000/s, which finished 31,759/s.

`scripts/bench-transit 400000` then reached 61,264 setups/s in one run, with 11.4 µs for each on the leader's state thread. That path was not changed, and allows about 88,000/s.
