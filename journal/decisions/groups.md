# All-or-nothing groups

Commit `2760e3a`.

The members of a group cross different carriers, which need know nothing of it: a hold is already a promise to commit. The origin holds all members and
appends every decision in one log entry.

A single setup sends `COMMIT` before its decision is durable (`two-rounds.md`), because a later leader can derive that decision from the holds. It cannot
derive a group's from one member's holds, so a group pays the third round.

Holding all members at once is fastest, and two groups that each get half wait for each other until both time out. Aborting both at once livelocks. So
the first try is parallel. After contention the group holds one member at a time, and waits only for younger requests; otherwise it gives way. Arrival
times are made distinct at an origin for that order. Each hold names its siblings, so that a link that the group itself fills is a `capacity` refusal and not a
wait. In the simulation, 40 racing groups settle in about 1.1 s.

## Room that a sibling gives up

At first a member counted only its own old reservation as free. Two consecutive 8G feeds on a 12G link could not both move by 30 minutes.

| Question | Options | Taken |
| --- | --- | --- |
| How a member gets that room | Commit the members in dependency order: a swap has no such order. Release first: a refusal would lose the old reservations. | A hold borrows from any allocation that the group replaces. A single replacement is the case of one lender. |
| Whether members held earlier must start again | Restart the group with all lenders. | No. Free plus unlent load does not depend on who has borrowed what, so only the blocked member retries. |
| The credit of a lender that a sibling's commit frees | Take it from the hold of its own replacement: that hold may belong to an aborted attempt, and a neighbour could abort it afterwards to avoid the refund tiers. | Free the allocation alone (`Segment.allocation_freed`), and leave the release as it was. |
| Which lenders a context names | All: 256 exceed its 14 KiB, and the logs would grow with the square of the group's size. | The origin repeats the domains' calculation, and names those with load left, and 16 more. |

`recovering-groups.md` covers an origin that is restored between the `COMMIT`s.

Without lenders in the context, 10 of the 12 cases of `GroupChangeTest` fail. In the random simulation, 29 of 600 seeds fail if a commit does not free
its lenders, and 215 if load is lent twice.
