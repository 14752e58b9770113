# Recovering groups, replacements and outages

Commits `a282dc4`, `d3426a9`, `9c67b2d` and `b9af104`.

## Problem

A group's decision exists only at its origin until the `COMMIT`s arrive. An origin that lost its state between them recovered some members and aborted the
rest. With groups and outages in `RandomRollbackTest`, and the `COMMIT`s to one neighbour dropped before half of the losses, 128 of 1,000 seeds failed: 84
with a partial group, 28 in a recovery that never ended, 5 with 422 for a retry, and 11 otherwise. `GroupRestoreTest` also showed a lender that stayed
confirmed without its allocation, and a rollback to a state with the group's holds that charged a member twice.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Release the recovered members | A refused request would have charges, and a replaced reservation is already gone. |
| Book the missing members on the retry | They can be refused, and nothing happens without a retry. It remains for members within the origin, which no neighbour knows. |
| Every `COMMIT` carries the whole decision | Quadratic in the group's size, and a receipt has 16 KiB. |
| Store the decision at every next domain before any `COMMIT` | One more round. A neighbour that is down would keep the holds on other paths, against promise 3. Waiting only for each member's own next domain avoids that, but the stored decision can outlive an abort, and is unbounded storage for a neighbour. |
| The holds keep the origin's receipt, and each commit receipt lists the decided attempts | No extra round. The cost is the long form of one `HOLD`, a second seal for each member, and a few bytes for each pair of members. Its CPU time was not measured. |

The origin sends the missing `COMMIT` without adopting the member first. Adoption can meet a conflict, which only a customer's release resolves, and
releases wait until the neighbour's holds have ended.

A member is aborted 3 s after the last neighbour's first scan. That is a timeout, not a proof: a sibling that only a distant domain has committed needs a
trace, which needs that domain. So the group can still end partial if, at once, the origin loses its state, the next domain loses its commit in a
failover, and a later domain is down. The retry then books the rest.

## Other findings

| Finding | Seen in | Change |
| --- | --- | --- |
| A credit was off by one micro. I suspected rounding. The domain had lost a termination, and a replacement's commit credited the reservation anew before the scan returned it. The difference can be the whole refund. | Seeds 2872 and 7946 | A replacement waits for the first scans of the old reservation's borders. |
| An outage in the backup made every reservation on its link a conflict. | `RestoreTest` | Adoption ignores outages. |
| A replacement that did not fit yet released the old segment but not its reservation. A `DELETE` then stopped the leader. | Seed 3237 | The reservation is marked as replaced at once. |
| Only the last undecided change of a reservation was listed. A backup that was being extended also counted as being replaced. | Seed 14953 of the random simulation, and reading | All are listed, and a replacement is looked up as such. |
| 4 of 9,000 seeds failed in the checker: it read the domains one second apart, while the repeated notice of an outage caused a reroute. | Seeds 2812, 3383, 8669, 8989 | The run waits for that notice. A restored origin still learns of an outage up to 60 s late. |

## Refusals are not recovered

A neighbour's decision belongs to an attempt. It does not show that the request was refused rather than routed around it or still undecided, it lacks the
request's parameters, and it has no MAC of the origin, so a neighbour could block any request ID. The origin's own refusals reach no neighbour. A sound
recovery would send every refusal to a neighbour before the client sees it: another replication round, and no refusal while the neighbours are down.
`audit` now excuses a missing decision if the request preceded that domain's `resumed_at` (`1ceaa54`).

## Defects of the independent check

Commits `808e9e01` and `c7cda155`. `GroupRestoreTest` and `DisruptedRestoreTest` showed each defect before its fix.

### Holds that waited for the scans

The sibling search of `e8225e9` never ended in three cases, and the scan then decided:

- It found another request with the group's arrival millisecond. Under load that is the usual case, and its test had no other request.
- It found a member, but the hold was an earlier attempt whose `ABORT` was lost.
- More than 20,000 commits followed the group.

It now has a cursor, and ends at the first member. These are the three restores of `scripts/bench-recovery --groups --feeds 53000 --restores 3`, each with 32 held members.
Both commits ran at the same time on the same 6 cores, at a machine load average of about 180, and both audits were clean.

| Commit | Last hold, in s after the election | Recovery in s |
| --- | --- | --- |
| `56565891` | 24.1, 30.3, 30.9 | 42 to 50 |
| `de63c7cf` | 4.6, 5.2, 5.6 | 41 to 50 |

Two earlier versions of that benchmark did not show the defect. Killing the origin at an arbitrary moment caught no held member in three tries, and pausing its followers stops the plain commits too.

**Still open:** a restored transit domain drops a `COMMIT` until its scan has returned that attempt, so the holds beyond it wait for the scan. To see it, drop the `COMMIT` that the domain
forwards, restore it, and withhold its scan pages. Relaying the signal at once is unsound: it lacks the context of a replacement, which the domain's receipt must contain.

### An outage that its owner has lost

Only the last option was built.

| Option | Verdict |
| --- | --- |
| The origins return the outage | A notice has neither its ID nor a receipt, so a neighbour could close a link. A lost withdrawal would bring it back. |
| The gossip names the lost serials | It is not authenticated, so any domain could end another's outages. |
| The owner withdraws a range of serials | One notice for every allocation, and a configuration change that the next restore would report as lost. |
| The origin sends `VERIFY` for each impaired reservation | The cost follows the impaired feeds, and the owner stores nothing. |

The outage ends at the time of the answer. The end of the recovery would be more exact, but could precede a real withdrawal that a restored origin has yet to hear of.

### Slow reroutes

A reroute without a reachable route waited for its deadline, and kept its slot in the window until the next tick. That is 64 feeds in 2 s, or 375 s for 12,000, which fits the four minutes
that the check saw. In the simulation, none of 100 feeds behind 1,000 such reroutes had moved after 5 s; now all have. Such a reroute is refused at once. Freeing only its slot would leave the
number of negotiations unbounded. The cost is a `refused` event and a delay of one pass if a failover outlasts the 300 ms after which a neighbour counts as unreachable.

A reroute that waits behind stalled holds still keeps its slot until the tick. Refusing it at once would store a refusal in every pass, because a quote does not see holds.

### The lost backup

The write-off and the repeated `COMMIT` were a wrong lead. A primary and its backup return from different neighbours. If a later `extends` or `replaces` of the primary came first, the revision
that had added the backup counted as superseded, and the feed had `backup: false` from the recovery on. Such a revision now still sets its own leg.

## Records that wait for the deposits

The records of replacements and impaired releases are stored and retried while they wait for the deposits. Those are imported once every neighbour has answered, or the operator resumes, since any position may list them as abandoned.

## Outages after a recovery

A recovered origin tells all domains that it has recovered, and the owners of the links repeat their notices, including those of ended outages. After any recovery each origin also asks the owners about the outages that
impair its reservations. An outage that its owner does not have ends at that moment.
