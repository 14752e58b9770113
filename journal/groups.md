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
