# feed-42: what a group releases does not count as free for its members (open)

**Found by** a model tester of the core. Two feeds could not swap their times on a full link, because the move of one released its extra time.

**Cause.** `ReplacedLoads` names only the reservations that members replace, and not `Group.released_request_ids`.

**Options.** Neither was built.

- Naming the released reservations too needs no change of the protocol. But the audit learns from `replaces` and `group_id` which allocations share load, and no
  document names the group that releases a reservation. It would report an overbooked link until the release arrives, which a dead carrier can delay. So the API needs a field first.
- Moving each reservation by a replacement of its own would cover the swap, but not `release`, `backup: false` or a shortening. It would also change the IDs and
  the number of reservations of every such move.

**Test.** `known-bugs/core/swap_with_extra_time_is_refused.py` is expected to fail.
