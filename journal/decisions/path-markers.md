# Markers instead of timers, and one queue for all work

## Problem

With 48,000 open releases across four domains, goodput fell from 2,980 to about 310 calls/s, a release cost 16 to 18 ms of processor time instead of 1.9, there were 3 to 8 elections, and a second customer
got 592 to 829 final refusals on empty links. Thread dumps showed the hub handling duplicates. With 3,000 extensions and releases a second beside a kickoff, the 60-domain federation refused 2,185 requests that fit.

There were three causes. The outbox repeated every open signal each 1 to 4 s, and every hop relayed the repetition. Releases bypassed the windows. And the deadline took 4 to 8 s of silence for a dead carrier.
[Tuning](../bugs/replica/replica-9-timeouts-under-load.md) had failed, because no timer can tell a lost signal from a waiting one.

## Options for repetition

| Option | Verdict |
| --- | --- |
| Fewer repetitions by timer | Measured earlier: no `timeout` at 5 ms a signal, but 163 to 400 of 400 at 10 ms, and a leaked hold under ordinary faults |
| A `DROPPED` signal from each place that drops one | Not built. A congested connection, a full prefetch queue, a signal batch and each filter of a recovery all drop signals, and one forgotten place is a leak. The notice adds work where there is too much. |
| Each hop reports its queue length | Not built. A node does not know what waits in its sockets (credit.md), and a report from two hops away waits in the next hop's queue. |
| **A marker that follows the signals through the queues** | Its return covers every drop, whatever the cause, and its absence shows a queue. The relay keeps no state. TCP's RACK detects a loss in the same way, by a later packet. |

What passes a hop's own queue is the session's heartbeat, which it sends from a timer. A hop that is dead loses its session, and the hop before it then turns the marker back. So a late marker means a live, slow path.

## Options for admission

| Option | Verdict |
| --- | --- |
| Shed a release with 429 | The retry has a later time, so load changes the refund |
| **Record it at once, and queue its signal** | A waiting release keeps only its key and a permit, so their number needs no limit |
| Let downstream domains accept any earlier time | A neighbour could date every release back |
| Announce a hash of the waiting releases | Not built. A dishonest origin would announce all of its reservations, so it proves no more than a flag. |
| Announce that releases wait, and accept that much, up to 10 minutes | Built and removed: a new leader downstream started counting again, and so [refunded less](../bugs/money/money-31-waiting-release-after-failover.md). |
| **State the wait in the `RELEASE`, and accept up to 10 minutes** | The bound on a dishonest neighbour grows from 1 to 11 minutes, as with announcements. |

A release waits for one replication round in each domain, and a hold for one in all, so the window keeps a separate least round trip for releases.

## Results

The flood of releases, with JVM nodes on 32 shared cores at a load average of about 100, in one run. The earlier figures are from another day, so compare the ratios.

| | Before | After |
| --- | --- | --- |
| Calls/s with 256 open, and with 48,000 | 2,980; 309 | 987; 575 |
| Processor time of a release in ms, likewise | 1.9; 16.6 | 2.4; 3.4 |
| Releases without 200 after 150 s | 23,998 and 5,027 | 0 |
| Elections; refusals of the second customer | 8 and 3; 829 and 592 | 0; 0 |

The nodes got about two cores in both phases. The rest of the cost is probably the six retries of each waiting call.

The race of 400 without load, in virtual time. Cells are the median of the last answer in ms over 10 seeds, with 12 ms a round, before and after:

| Shape | 0.5 ms a hop | 10 ms a hop |
| --- | --- | --- |
| `RING` | 171, 163 | 524, 516 |
| `ROUTED_RING` | 196, 159 | 550, 603 |
| `ONE_LINK` | 69, 69 | 211, 198 |

Markers and the slow-path rule alone took the race through one slow domain from 293 timeouts at 5 ms a signal, and leaked holds at 10 ms, to neither.

**The cost:** a carrier that hangs looks slow until its session ends, which takes up to 3 s. In that time a replacement's answer waits for the old path's release for up to 4 s instead of 1.

## What went wrong

- **An inquiry's marker preceded the vote.** It returned ahead of the `COMMIT`, so a slow transit domain asked, and the origin answered with 250 further `COMMIT`s for 200 setups. The marker must follow the vote.
- **A deposed leader's marker returned to its successor,** whose monotonic clock was 1,000 s ahead. That round trip stopped all markers on the path, and leaked a hold. A random run found it.
- **"A hold has stalled unless its own path is slow."** A group keeps its holds while another member waits elsewhere. A stall now needs a session that is down, or a minute.
- **A grace of a second after a slow phase** did not cover the next route of a group, whose slowness takes 1.8 s to show. The deadline now pauses.
- **The limit of a minute** refused requests of a slow race. A flag that let them age more slowly behind delayed holds missed races with round trips under a second. The minute now applies only after evidence of a fault.
- **`OVERLOADED` was retried every 50 ms,** each time with an `ABORT` along the whole path. Five requests kept a slow domain 100 s behind, and so the quota full. The backoff now grows with the request's age.
- **Markers are work too.** With up to 100 ms a signal, 24 of 60 seeds of the load run failed. Backing markers off, with the changes above, left 3 of 100, and in one of them markers were 57% of all messages.
  Their interval cannot exceed 4 s without risking the third promise, so the run stopped at 40 ms, until the [pacing](#markers-that-saturate-a-domain) below.
- **A neighbour's feature level can be missing on one side only,** when `charge-drift` drops its evidence. That side then swallowed markers, and the backstop of one signal a second fell behind the losses.
  A marker now proves its sender's level.

## Waits without a limit

- **Four minutes.** The other domains accept an arrival time for 5 minutes, so a request was refused after 4. It now aborts its attempts and takes a new time, as after a failover. We had kept the limit
  against a neighbour that withholds markers, but that neighbour can already keep a request pending by withholding `COMMITTED`. The minute after a fault now counts from the fault, and pauses on a slow path.
- **A hold of a minute** counted as stalled. In load seed 188 it belonged to a group whose other member waited on a slow path, and a request behind it was refused. An honest origin aborts a hold within
  4 minutes, so only 5 are evidence.
- **A release that leaves a remainder** was shed like a replacement. It is now recorded at once, and keeps its time for up to those 4 minutes.
- **408.** One of 2.2 million setups at ten times the capacity got it. We did not reproduce that. A node that reads late can keep an HTTP/2 client from sending a body after its headers,
  so a node that is shedding answers 429 instead, and the Java client repeats a 408.
- **The carrier that hangs.** Answering a replacement once its release is a second old restores the old wait, but in 8 of 100 load seeds a 201 then left the old reservation `releasing` on a reachable path,
  against the API's promise. Heartbeats are a second apart, so nothing tells a hung carrier from a slow one that early. We undid it.

## Markers that saturate a domain

At up to 100 ms a signal, 4 of 300 load seeds still had holds after 4 minutes. None was a refusal. About 35 paths crossed the slowest domain, each with a marker every 4 s that it handled twice.
That is more than its 10 signals a second, so its queue grew without bound, and round trips passed 100 s.

| Option | Seeds that do not drain |
| --- | --- |
| A marker every 1, 2 or 3 standing round trips | 1, 1 and 0 of 5 that had failed |
| Every 4, where a round trip stands once a marker that was sent after it confirms it | 7 of 600. That confirmation comes after 100 s, too late. |
| Confirmed by a marker that returns a second later | 3 of 9 that had failed |
| That, and a repetition after a quarter of the wait | 0 of 600. But two late markers during faults then delayed a refusal or a hold's release, in 2 of 4,800 runs with faults. |
| **The same, only for round trips of 10 s or more** | 0 of 600, and none of those 4,800 fails |
| Only a quarter of the time since all markers were last back | 6 of those 9 |
| Only raising the 4 s to 60 s | 0 of those 9. Not chosen: one late marker and one lost would delay a hold's release beyond 10 s. |

The cost was that after round trips of 10 s, a lost signal waited for up to a minute, until the [probes](#probes-of-backed-off-paths) below. A new session still repeats its signals at once.

The race of 400 on real processes (`chaos last-capacity`, three alternating runs) has a median round of 136 ms (135 to 137) against 124 ms (116 to 131) in the previous release. In three runs each on a busy machine,
a path through a killed or stopped carrier was refused after 4.1 to 4.5 s in both. A replacement away from a killed one took 0.3 to 0.5 s in both, and from a stopped one 2.8 to 3.1 s against 1.6.

## Rates of repetition

| Repeated | Rate |
| --- | --- |
| A signal that a marker has overtaken | Once without a limit. Then 32 a second on each path, and two more for each that is answered. |
| A signal whose markers have not returned for about 4 s | One a second toward each neighbour |
| A marker | After half of its wait or the last round trip, between 0.3 and 4 s. After a quarter of a longer wait, or four round trips that stay above 10 s, up to 60 s. Such paths also share one marker in 4 s toward each neighbour. |

## Sharing the evidence of a queue

Two of the load seeds 161 to 260 still had holds after 4 minutes. We suspected the markers that measure distance, and were wrong: they were 20 and 36 of over 10,000 marker hops. Counting each send by its cause showed three others.

- A path learns of its queue only when its first marker returns, which took up to 100 s. Until then the backstop took the marker for lost, and repeated one signal a second toward each neighbour, each with its hops and answers.
- Each new path began with markers 0.3 s apart.
- A price survey gave up after 4 s, and the next one sent its quotes into the same queue.

| Option | Verdict |
| --- | --- |
| Back the backstop off with a signal's age | Not built. After a long loss of signals and markers, it is what releases a hold within 10 s. |
| Keep a survey open until its quotes are answered | Not built. Its markers would go on too. |
| **Keep the longest recent round trip for each neighbour** | It spaces repeated markers, up to 4 s. The backstop waits for four of them, and no survey quotes through the neighbour while it is 4 s or more. |

| Before, after | Seed 188 | Seed 240 | Seeds 161 to 260 |
| --- | --- | --- | --- |
| Repetitions by the backstop | 771, 56 | 1,989, 87 | |
| Marker hops | 10,114, 5,036 | 12,424, 7,544 | 95,688, 76,266 |
| Longest queue, s | 70, 29 | 99, 39 | |
| Seeds that fail | | | 2, 0 |

The three changes were not measured singly. The cost: beside a slow path, another one through the same neighbour replaces a lost marker after up to 4 s instead of 0.3, and its prices age.

## One pause is no standing queue

Seed 12638 left a group pending for over 10 s after the network had healed. Two markers, sent 1.5 s apart, had been delayed by 10 and 11 s. They returned more than a second apart, and so
counted as two samples of a standing queue. The path then sent no marker for 40 s, and a lost `CLEAR` was not asked for again.

| Option | Load seeds that fail |
| --- | --- |
| A sample begins only with a marker that was sent after the previous sample began | 1 of 600 (seed 240). A reviewer pointed out that the table above had already rejected this. |
| **The least of three samples instead of two** | 0 of 600 |

Three markers in a row that faults delay by 10 s each still look like a queue.

Seed 3629 failed in the same run, because its check was wrong. A group of six was first recorded during the final retries, and its search took 5.8 s, while the check allowed one call of 5 s.
A new request may now be pending once; a recorded one must still be final at once. A second reviewer found nothing weaker that is promised.

## Probes of backed-off paths

No count of samples can fix that: a delay of any length can end, and only a new marker shows it. So some marker must leave every few seconds while a signal waits, whatever was measured.
One for each path is what saturated a domain.

| Option | Verdict |
| --- | --- |
| The next marker follows the last one's return at once | Not built. If it is lost, its successor still waits for up to a minute. |
| Any fast path through the neighbour ends the backoff | Not built. A path that avoids the slow domain is always fast. |
| **The backed-off paths through one neighbour take turns to send one marker in 4 s** | The rate does not grow with the paths. A fast answer on such a path makes each of the others send one at once. No load seed of 600 fails. |

It also covers the backoff after a long wait for lost markers. `SlowPathTest.resolvesHoldsSoonAfterALongDelayHasEnded` fails without it.

While other paths through the same neighbour are still slow, one that has recovered waits for its turn, which is 4 s for each of them and at most the minute. That time is caused by a domain's queue, which the third promise excludes.
