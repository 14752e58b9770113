# feed-42: what a group released did not count as free for its members

**Found by** a model tester of the core. Two feeds could not swap their times on a full link, because the move of one released its extra time.

**Cause.** `ReplacedLoads` named only the reservations that members replace, and not `Group.released_request_ids`.

**Options.** Moving each reservation by a replacement of its own would cover the swap, but not `release`, `backup: false` or a shortening. It would also change the IDs of every such move.

**Fix.** A member also names the released reservations, which needs no change of the protocol. The audit would then report an overbooked link until the release arrives, so the first member
lists them in `frees`. That list has at most 256, of those that overlap a member in time.

**Test.** `RevisionLoadTest`.
