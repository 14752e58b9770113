# A busy leader stays the leader

## Problem

The state thread also answers the followers' fetches, so any turn that a busy host stretches beyond 500 ms looked like a dead leader. A group of 256 members did that on a leader with 5% of
a processor ([stop-5](../bugs/stop/stop-5-quadratic-backups.md)), a flood of 48,000 releases caused 3 to 8 elections, and hubs that had just restarted had 11 at 10,000 setups/s.

## Options

| Option | Result |
| --- | --- |
| Page the plan, decision and confirmation of a group | Built [later](bounded-turns.md). Each is one atomic entry, from which failover and recovery derive the group's phase. It would also leave every other long turn, and a starved processor stretches any bound. |
| The state thread announces long work, and repeats that within the turn | Tried earlier: one of three runs still had an election. Each long loop needs a call, and class loading has none. |
| End an iteration's queued tasks after 20 ms | Built and removed before it was measured. A follower's fetch waits in the same queue, so the leader would look punctual and still not answer. |
| Followers wait while the leader's kernel acknowledges data | A paused process would never be replaced. |
| **A watchdog thread sends keep-alives while the kernel shows the state thread running or runnable** | Chosen. It covers every long turn, also a follower's. |

A blocked thread and a paused or killed process send nothing, so they are replaced as fast as before. An endless loop is replaced 2 s of processor time later than before. Without `/proc` there is no watchdog.

A keep-alive repeats the last header of its connection, because only the state thread can build one. `4c695a28` reads it as a plain heartbeat.

## Full collections

The watchdog stops with the rest of the process. The first run of stop-5's script with it still had an election, in the fifth group, for which no log was kept. The collector's log of the second run showed a pause of 1.4 s:
`HeapTrimmer` had taken the starved leader for idle, because it applied few entries. It now waits while the node lags.

At the limit on live reservations, the serial collector's full collections took 250 to 430 ms, and the last heartbeat may be 180 ms old. So `HeapTrimmer` starts them itself at 80% of the heap, after a heartbeat
that stretches the timeouts. With a check every 2 s, three of a leader's last six collections still came unannounced, so a filling heap is checked four times a second.

## Young collections

`scripts/bench-overload 2 30 all` on the native image had two elections in each of three runs (`cf57fd2a`, `ddb3af2c`, `20c7787c`). In the third they were at the origins `d43` and `d37`, and no node logged a handover or a lost machine.
A fourth run of 22 s logged the collections and had no election, so **the cause is inferred**. The busy origins' young collections, of an eden of 300 MiB, took about 120 ms every 2 s, and single ones up to 390 ms.
Such pauses leave a lag below 200 ms, which does not stretch the timeouts, and the watchdog stops with the process.

| Option | Result |
| --- | --- |
| A factor of `1 + lag / 200 ms` on the timeouts instead of `max(1, lag / 200 ms)` | Tried in the simulation, where today's rule lost the leader in 5 of 6 phases of a pause of 480 ms that followed five of 120 ms. The new rule still lost it in 3, and failed 4 existing cases: a failover after starvation took, for example, 688 ms against a limit of 650, and a throttled leader was replaced twice. Not kept. |
| `HeapTrimmer` announces a pause while a large eden fills | Not built. It would delay the replacement of a paused leader to 2.5 s on such a node. |

**These elections remain.** `bwbroker node` uses G1 with a pause goal of 20 ms, and was not measured under this load.

## Slow syncs

Of the next four runs of stop-5's script, three had no election. In the fourth the leader handed over because its syncs took 100 ms, which was the time for which it was paused.
A leader that lags now counts a sync as slow only if it exceeds the lag.

## What is left

[Pages](bounded-turns.md) have since shortened the turns. Without them, with 5% of a processor, a group of 256 members with the largest labels, whose entries have 1.4 and 2.9 MB, still got no answer within 8 s, and the leader's other calls waited for its turns.

## How a silent leader is told from a slow one

On Linux a lost machine is detected sooner, because the kernel of a process that is merely slow still acknowledges TCP data. A follower that misses a heartbeat sends
a probe. It starts an election if no acknowledgement arrives within a fifth of `fetchTimeoutMs`, or within twice the connection's round-trip time if that is longer.
With the defaults and a nearby leader, that is about 300 ms after the leader's last message.

An election does not cure a lack of CPU or a slow shared disk. So these timeouts stretch up to eightfold while the nodes stall repeatedly,
and a node that was paused reads its sockets before it suspects another. Each packet of a long message restarts them, and a gap of 100 ms within one stretches them, because traffic shapers send in bursts.

A node that is busy is not silent. On Linux, while a turn of its state thread is overdue and the kernel shows that the thread computes or waits for a processor, a *watchdog* thread sends
keep-alives in its place. It stops after 2 s of processor time or 10 s in all, so an endless loop still ends in an election. A blocked thread and a paused process send nothing.
With `trimHeap`, a node also announces each full collection, which stretches the timeouts for a few seconds.
