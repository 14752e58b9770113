# Replication engine

## Problem

240 node JVMs share 32 cores and one disk of about 26,000 syncs/s, and a setup needs three replication rounds in series.
The consensus code also has to run in a deterministic simulation.

## Choice of library

These figures are from **earlier prototypes**, one run each: 60 groups, 27,000 commands/s, fsync on, no TLS.

| Engine | Pacing ms | p50 / p99 ms | Cores | GiB |
| --- | --- | --- | --- | --- |
| kafka-raft 4.4.0, direct-I/O log | 25 | 15 / 27 | 9 | 15 |
| kafka-raft 4.4.0, direct-I/O log | 12 | 12 / 26 | 20 | 15 |
| kafka-raft 4.4.0, its own log | 12 | 43 / 97 | 19 | 17 |
| MicroRaft 0.9 | 12 | 9 / 16 | 10 | 13 |
| Ratis 3.3.1, Netty | 20 | 14 / 26 | 21 | 31 |
| SOFAJRaft 1.4.1 | 15 | 13 / 53 | 23 | 20 |
| etcd 3.4.16 | none | 61 / 124 | 22 | 44 |

MicroRaft was cheaper, but commits on two of four nodes. kafka-raft needs no thread and accepts an injected clock, log
and network. The price is an internal API, pinned to 4.4.0, and a few reflective calls in `RaftClientFactory`. In every
prototype CPU followed entries, messages and wake-ups, not commands, so those are what the wrapper reduces.

## What the wrapper does instead of the library

- **No listener.** The listener can deliver uncommitted records (KAFKA-21234) and is silent on resignation. The wrapper
  reads the log below the high watermark, and takes the role from `QuorumState`.
- **No fetch purgatory.** The library answers every parked fetch whenever the high watermark moves, which in a group of
  five wakes the first follower for nothing. `FetchScheduler` parks fetches itself and submits each one up to twice:
  once as an acknowledgement, once for the answer.
- **A clock that skips the process's own pauses.** `poll()` checks timeouts before it handles a message, so draining the
  sockets first is not enough. With the plain clock, `pauseOfTheWholeMachineCausesNoElection` fails.

## Each change by itself

Measured in the **simulation** (virtual time, 100 entries/s for 10 s, one seed), so these are counts, not CPU time.
Cells are for groups of 3 / 5. Wake-ups include the leader's request and its sync completion.

| Configuration | Messages per entry | Wake-ups per entry | Failover after a kill, ms |
| --- | --- | --- | --- |
| Default | 2.2 / 4.5 | 4.5 / 6.9 | 4 / 4 |
| All followers eager | 4.0 / 8.1 | 6.2 / 10.2 | 4 / 4 |
| High watermark reported eagerly | 4.2 / 8.5 | 6.5 / 10.9 | 4 / 5 |
| No election on disconnect | 2.2 / 4.5 | 4.5 / 6.9 | 580 / 605 |

An idle node sends 8 / 11 messages and wakes 11 / 13 times a second. Over 20 seeds, idle and loaded, a paused or
isolated leader was replaced in 388 to 555 ms, and a hand-over took 4 to 12 ms. Inline syncs take no virtual time, and
code is never cold, so real elections are slower.

On **real processes** (18 nodes, 500 setups/s, timed by polling `/v1/status`), two runs shared the 32 cores with other
work, at load averages of about 30 to 150:

| Run | Killed leader, ms (6 each) | Paused leader, ms (3 each) | Wiped node ready, with JVM start and store transfer, s |
| --- | --- | --- | --- |
| 1 | 94 to 221 | 656 to 793 | 1.9 to 2.3 |
| 2 | 190 to 815 | 642 to 1,365 | 2.4 to 4.5 |

Run 2 confirmed all 17,531 requests and passed the audit. Run 1 has no audit, because the benchmark could not read its
history file. When the load average reached 140 near its end, one domain held five unprovoked elections in 11 s and
requests waited up to 15 s. The likely cause is nodes that went unscheduled for longer than the fetch timeout: the
clock above protects only the node that was paused, not the ones that wait for it.

`maxInFlightEntries` and `minEntryIntervalMs` were not tuned here.

## Wrong guesses about elections

- A follower holds an incoming pre-vote until it knows whether its leader is alive, because a rejection costs the sender
  a whole election timeout. The first version also held it after its own failed pre-vote. In a group of four that lined
  up two candidates, split the vote and took 953 ms. Now it holds only while the leader was the last thing it heard.
- After a failed pre-vote the library waits a full fetch timeout again. With the old leader connected but wiped, two
  followers' pre-votes missed each other for 10 s (1 of 1,500 seeds). The wait is now 50 ms unless the leader was heard.
- A member without a leader refetches from a non-leader without any backoff. This was found by reading the source, and
  the answer is now delayed by 50 ms.

## Where the node bypasses the library

The jar of `kafka-raft` is unpatched, but
`RaftClientFactory` uses reflection: it calls package-private members, and **overwrites the private field** `partitionState.nextOffset`
to switch off the scan for voter changes. `RaftEngine` passes entries and acknowledgements of the current term straight to the library's leader and follower states, and `FetchStream` lets a response precede its fetch.
Review these classes before you change the library's version.
