# One transaction and one outbox

## Problem

At `afa51d9` setups, groups, replacements, reroutes and notices each had a state machine and a resend rule. The random simulation ended every
fault before it checked progress, so nothing tested a carrier that stays down. With one down:

- a replacement around it stayed `pending`, because its confirmation waited for the old reservation's `RELEASED`;
- a write-off during a replacement's commit left the customer with neither, because the decision had already freed the old one;
- a write-off during a group's commit ended one member and confirmed the other;
- every unanswered notice, release and reroute stayed in memory with a timer, so a large outage ran out of heap.

Built in `cc2e281` and `516fdbb`.

## Transaction

`Transaction` has members and three log entries: the request, the decision and the confirmation. What it replaces is released in the entry of the
confirmation. A plain setup is the case of one member, and keeps its early `COMMIT` and its short completion record. `Resumer` rebuilds a transaction
from the members' phase, in place of three ways to resume.

### When a shared domain frees the old allocation

| Option | Result |
| --- | --- |
| At `COMMIT`, as before | A write-off loses both. `WITHOUT_LATE_RELEASE` in `model/replacement.pml` has the counterexample. |
| When `COMMITTED` passes | Not built. If the carrier dies after it has forwarded `COMMIT`, the domains behind it free the old one, and the origin believes that it is whole. |
| A third round along the new path, then `RELEASE` | Not built. It costs every replacement a fourth round trip, and needs an acknowledgement that `afa51d9` does not send. |
| **At the old one's `RELEASE`** | Chosen. The overlap outlives the commit and names the replacement, so the domain knows which credit is due. An `afa51d9` origin sends the same signals in the same order. |

A dead carrier on the old path keeps `RELEASE` from the domains behind it. So a stalled release also sends `SUPERSEDE` along the new path.
If that is lost too, the next hold that shares load with the replacement frees the old allocation first. Otherwise freeing the middle one of three
would count the other two in full, above the capacity.

The price: for about one round trip a domain lists both allocations, and its operator's feed has `allocated` before `freed`.

### Termination against replacement

The terminating carrier used to release first and tell the origin afterwards, so both calls succeeded. Letting the termination follow the
replacement would end a reservation that the carrier never named. Now the carrier asks the origin first, and releases by itself only when its notice
stalls. The origin refuses an undecided replacement, and answers a termination that comes after the decision with the replacement's ID.

## Outbox and sweep

The first draft had one window for each neighbour. A dead carrier two hops away then fills that window and delays everything behind the same
neighbour: 80,000 stalled releases at 256 for each timeout of 300 ms would take 94 s. A window for each path bounds nothing, since an origin has
hundreds. So the outbox has no window. Setups are bounded by flow control, and bulk work by the window of its `Sweep`, which an entry leaves at
its first timeout. The outbox only notices that a path is silent, keeps eight entries for it, and lets their first answer start the sweep again.

Evicting at the first timeout was rejected: under signal loss every pass would be interrupted, and a large sweep would never end.

A sweep's cursor is not logged. Its rows are the durable record of what remains, and repeating an outage's notices is harmless.

## What the new tests found

`abstractBackendFinishesAroundADeadCarrier` stops one domain for good, and writes it off at the end. The first version failed 21 of 400 seeds.

| Seed then | Fault | Fix |
| --- | --- | --- |
| 22 | Releasing a written-off replacement marked the old reservation as replaced | Only a confirmation does that |
| 37 | The writing-off domain had lost its hold in a failover, so holds behind it inquired toward the dead origin for good | A write-off stands until the neighbour returns, and answers such an inquiry |
| 305 | It had forwarded `COMMIT` and lost its own record, so its `ABORT` was rejected downstream | The `ABORT` carries the write-off, ends a commit too, and is repeated until `ABORTED` |
| 1280 | A commit that was terminated and never acknowledged kept the origin waiting | A write-off reports every unacknowledged commit |
| 208 | The dead origin's `RELEASE` was lost halfway | The write-off takes over pending credits from upstream |
| 200 | An acknowledged member of a stuck group was credited only from the write-off on | The origin is asked first, and its `RELEASE` dates the credit |
| 709 | A backup was held against its primary's route from the dry run | Backups of a probed primary are probed too |

## Racing groups

400 groups of six took 68 to 86 s, because a group learned that it no longer fitted only by holding its members one at a time, and so the groups took
turns. Queueing them at the origin would still need about seven rounds each, or 20 s by estimate. Now a group that meets an older one holds nothing, and
probes its members with the planned load of the earlier ones. All groups do that at once. In simulation, with 0.5 ms a hop and 5 ms a replication
round, the last answer comes after 57 to 128 ms. A group with replacements plans no loads, and an `afa51d9` domain ignores them; both then fall back on holding.

## 201 and then 410

The independent check restored an origin, killed a transit carrier and wrote it off: 3,241 confirmed requests got 410, because a recovered
reservation is `COMMITTING` until its path answers again. `5b8e880` counts such a commit as confirmed and terminates it.

The same check got 410 after 201 without a restore, by killing the origin's leader at the moment of the answer and the carrier right after. The new leader's
state is then that of a commit which never arrived. Answering 201 would break the second promise whenever a carrier and the leader die during a commit. Waiting
for the completion record would add a third replication round to every setup. So it stays 410, and `docs/reference/guarantees.md` states the limit.

## At 800,000 feeds

The first attempt at `730383d` stopped at 348,714 feeds, the limit of one customer with the default heap. With 2 GiB every bulk case ended; docs/reference/performance.md has the times.
The write-off terminated about 1,700 feeds a second, and the origin held one election about 90 s into it, which the same node won. We did not find the cause.
The 300 terminations delayed a second customer by up to 1.9 s.

We also sent 36 other calls once each. The full listings of allocations, decisions and charges took 2.5 to 3.3 s, a search by label 0.18 s, and the others at most 0.07 s.
`reconcile` took 4.8 s and `audit` 70 s. A second customer's p99 was 123 ms meanwhile. Backups and changes of members, tokens and certificates were not among these calls.

On three machines with a round trip of 130 ms, 25 pauses of the leader for 270 ms caused no election. When the leader was cut off, it was replaced without a report of a lost machine.
So that run does not show the detector at work, and it had no control on `afa51d9`.
