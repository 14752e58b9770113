# Flow control: a queue at the origin behind a window

## Problem

The thresholds of overload.md shed by symptoms of the whole origin. Above capacity goodput halved, requests that fit were refused with
`timeout`, and one customer or one dead carrier delayed all others. Windows replaced them (ce1453b, 607d67a, 180765d), and later won a comparison with credit: see credit.md.

## Options

| Option | Verdict |
| --- | --- |
| A fixed window | Not built. A race needs 400 requests at once, and 35 origins with 400 each are seconds of work. |
| Credits per session | Not built. It changes the wire format, and a slow hub two hops away would block everything through the same neighbour. |
| A fixed latency target | Not built. It throttles every long route. |
| **A window per destination, with a target relative to the route's least round trip** | Needs nothing from other domains. Its weak point is that least round trip. |

The constants did not become fewer: the origin has 16, beside those of the call limit and the clients. They now belong to one mechanism.

## Replay

`FlowControlTest` runs real origins against rate-limited neighbours in virtual time: the retransmission storm, the cold federation, one slow
hub, retrying clients, signal loss, and a kickoff after a bulk load. 9 of its 14 cases fail on the parent of ce1453b.

## Measurements

15 domains (45 nodes) and the load generator on one 8-core VM. Three VMs were used, and other changes landed between the builds. Capacity
varied from 3,200 to 5,400/s, so differences below about 15% mean nothing. Each figure is one run, not the usual three.

Closed-loop preload with 1,000 open requests, warm, in setups/s, by the constant in the target:

| Old design | No window | 50 ms | 75 ms | 100 ms |
| --- | --- | --- | --- | --- |
| 3,920 | 4,282, 4,098 | 3,208, 3,966, 3,498 | 4,926, 4,336 | 3,846, 4,272 |

50 ms may cost a tenth here, where 1,000 open requests are a queue of 250 ms. It was chosen for the second customer, whose p99 in `burst` was
220 and 193 ms at 35, 230 and 294 ms at 50, and 453 and 422 ms at 75. At 750/s the p99 was 45 to 82 ms, against 72 ms before.

| Scenario | Build | Goodput | Second customer, p50 / p99 ms |
| --- | --- | --- | --- |
| `origin-flood-10x` | No pause | 55% | 1,275 / 2,623 |
| | Pause every 2 s | 82% | 453 / 1,325 |
| `origin-flood-3x` | Pause every 2 s | 105% | 175 / 544 |
| `flood-3x` | No pause | 86% (91% until drained) | 270 / 526 |
| | Pause every 2 s | 80% (85%) | 256 / 548 |
| | Pause every 4 s | 70% (85%) | 265 / 530 |
| `flood-10x` | No pause | 76% | 266 / 547 |
| | Pause every 2 s | 69% | 256 / 544 |
| `burst` | Pause every 2 s | 1.16 and 1.11 times the ideal time, no 429 | 139 / 269, 126 / 278 |
| `quote-flood` | Pause every 2 s | | 7 / 25 |

No flood caused an election or a `timeout` refusal. The generator's CPU comes out of the same cores. `origin-flood-3x` ran after `origin-flood-10x`
on one cluster, and failed with 262,061 `policy` refusals after about 400,000 live reservations from one origin; the rule was not recorded, but is probably the limit on one customer's live reservations.
`busy-machine` had a p99 of 102 ms (218 ms in an earlier build). The Java client's slowest request was 103 ms as usual, 210 and 232 ms with its
origin's leader killed, and 807 and 895 ms with it paused. `leader-kill` had a slowest request of 606 and 1,684 ms (old design: 766 and 331), and
`leader-pause` 765 and 861 ms (1,091).

## What went wrong

- **A flood hid the least round trip.** On new routes the first answers already took 250 ms, so the target became 550 ms and stayed there.
  Keeping the value across idle periods, and pausing long queues by the clock, repaired that. A pause every 2 s seemed to cost six points of goodput
  on the federation, so it is now every 4 s. The one run after that was no better, so the pause may not be the cause.
- **Letting the least round trip rise only at a window of 1** looked safer. After a route went from 1 to 100 ms, the window then stalled just above 1, and
  requests took 21 s. It now rises all the time.
- **Round trips from the first send** made the resend interval grow with every loss: at 10% loss, 21 of 1,000 requests were not confirmed. It now uses the last send.
- **Loss was taken for load**, and every queued retry of one request held a part of the window. `charge-drift` passed, but with a p99 of 11 s. Ignoring prompt answers to repeated signals brought it to 4.7 s.
  Retries now also return their permit at once, which was not measured. The old design was not run for comparison.
- **A group** that waited 4 s and then used its 7 s kept a hold beyond the 10 s that the simulation allows (seed 5296). The wait now counts toward the 7 s.

## Left

At a flooded origin with the flags of `cluster up`, garbage collection took 37% of a core: queued calls outlive the 12 MiB young generation, and a full
collection of 230 ms followed every 12 s. The second customer's goal of 250 ms needs priority inside the domains, or a smaller target.
The periodic check now visits only operations older than 300 ms, and a plain setup allocates two closures fewer (f262053); neither was measured by itself.

## Forwarded calls

A follower forwards the calls of each customer, and those of the operators, over a connection of their own. Beyond 32 such callers at once, or if the leader accepts no further connection, they share the least busy ones.

## The queue in a lasting flood

Once the origin has been shedding for 4.5 s, it keeps only
a few windows of work: a long queue absorbs a burst, but in a lasting flood it only costs memory.
