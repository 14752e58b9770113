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
