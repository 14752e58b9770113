# Checking replacements, groups and leader faults from outside

## Replacements and groups

They had run only in the simulation, and never across a restore. `acceptance/test_changes.py` found three faults.

| Fault | Cause | Decision |
| --- | --- | --- |
| A restored origin showed replaced reservations as booked: 16 Gbps on a 12 Gbps link. Others lacked `replaced_by` or a fee's credit. | A neighbour on both paths frees the old allocation at `COMMIT`, and then drops the receipts of the `RELEASE`. | Derive the release from the replacement's commit. |
| With a 50% tier, a change of labels made a later release cost 12.00 instead of 8.00. | The tier applied to what was left after the carried share. | The offer states both, and the domain keeps the larger. |
| A group that moves two consecutive 8 Gbps feeds by 30 minutes on a 12 Gbps link is refused. So is 8 + 4 to 4 + 8. | A member counts only its own old reservation as free. | Fixed later: see [groups.md](groups.md#room-that-a-sibling-gives-up). |

Storing the late receipts was the other option for the first. It would not help a domain that has lost the commit before the
`RELEASE` was sent. `RandomRollbackTest` now sends replacements, and each step left fewer of its seeds failing:

| Step | Failing seeds |
| --- | --- |
| The commit receipt names the replaced attempt and its credit | 4 of 1,000 |
| Upstream's record carries the proof of its `HOLD`, and deferred records are retried before customers' calls pass | 3 of 4,000 |
| A new leader delays answers about a `releasing` reservation for up to 1 s | 1 of 12,000 |
| An old reservation that no longer fits is adopted as released if its replacement waits for it | 0 of 20,000 |

A wrong guess: deferring a replacement until the old reservation was confirmed again let a customer's `DELETE` overtake it.

## Separate machines

Three domains of three nodes on seven 2-core machines, with the transit domain on three of its own. The load was an open
loop of 100 to 300 setups/s from two customers, to random nodes, with a p99 of 30 to 70 ms without faults. No record broke a promise.

| Fault | Result |
| --- | --- |
| Leader cut from its neighbours, for 40 s and 15 s | One handover, none refused. The slowest request took 2.3 s and 1.6 s. |
| Leader's disk at 20 IOPS | One handover. Calls to the other nodes were normal within 3 s. Calls to the slow node took up to 0.3 to 1.2 s for as long as the fault lasted. |
| Leader loses 5% of its packets | One handover. Calls to the other nodes were normal after 5 s, apart from single retransmissions. Calls to that node took up to 0.25 s. |
| Either fault on all three nodes; a neighbour down | No election |
| Power loss of two, of three with two restarted, and of all nine | A leader 7 to 12 s later, the restart included |
| An old copy of a follower, while the leader is paused | No leader until the paused one returned |
| Restore under load | 1,802 records recovered. `audit` reports the capacity refusals whose decisions were lost. |
| Clocks 6 days ahead for 68 s; origins 6 hours behind | Refused with `clock_skew`, and a capacity cut got 409. Normal at once with the right time. |

## Outages, terminations and events

| Fault | Cause | Decision |
| --- | --- | --- |
| A restored origin showed a reservation as booked that another carrier had terminated. | The same as above: a released segment dropped the receipts of the `RELEASE`. | Store them, in a record of their own. The terminating domain sends `RELEASED` only after that `RELEASE`, which the origin would otherwise stop repeating. |
| A restored domain recovered its termination's release, and never told the origin. | The termination's row was lost. | The receipt has the termination, and the recovery announces it again. |
| A carrier kept its setup fee although its link was out. | The origin learnt of the outage after a replacement had been held. | `RELEASE` carries the later outage too. |
| A reroute cost one setup fee more than the original, in one of three runs on separate machines. | The outage was withdrawn between the start of the reroute and its attempt. | The withdrawal waits for the outcome of the reroute. |

With terminations in `RandomRollbackTest`, the seeds 2872 and 7946 of 10,000 still fail. In both a rolled-back domain releases again before the
scan returns its first release, and its credit differs by one micro from the one that its neighbour has.

On the separate machines, four domains took 12,894 requests with groups, replacements, 121 outages and 205 terminations, during partitions, pauses and
power losses. Neither the record nor its 41,339 events broke a promise. An outage under 5,000 feeds, beside 200 setups/s, had all reported in 1.4, 2.2 and
1.6 s and all rerouted in 7.9, 9.1 and 8.4 s, with three nodes on each 2-core machine and before reroutes were paced.
With pacing, they were reported in 1.3 to 1.4 s and rerouted in 10.2 to 11.9 s, and the median of the other setups fell from 168 to 203 ms to 109 to 158 ms.
