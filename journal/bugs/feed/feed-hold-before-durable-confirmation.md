# A reroute freed a confirmed reservation in another domain

**Found by** seed 11245 of `RandomSimulationTest.abstractBackendKeepsInvariants`: a confirmed reservation had two of its four links booked.

**Cause.** A domain takes a `HOLD` that replaces B as proof that B is confirmed, and frees the A that B replaces (`HoldHandler.endEarlierOverlaps`). The
`Rerouter` reads the leader's pending state, and sent such a `HOLD` while the confirmation of B was appended but not durable. The origin then crashed. Its
next leader had A confirmed and B committing, and the last domain had freed A. That leader usually confirms B again. But a write-off before then ends B with 410,
and A would stay confirmed without its capacity.

**Wrong guess.** The origin had just begun to act on `COMMITTED` before its decision is durable. B was a member of a group, whose decision is durable before
`COMMIT` leaves, so that change had no part. It altered the timing of the seed.

**Options.**

- Every `HOLD` of a replacement waits for the origin's log. That adds a replication round to each replacement.
- It waits while the replaced row has any pending write. A reroute starts in the turn that records its outage, so that adds a round to each such reroute.
- The `Rerouter` skips the feed. Its next pass is up to 2 s later, and every other sender of a `HOLD` would need the same rule.
- Chosen: `PendingConfirmations` has the attempts whose confirmation is not durable, and the origin's `HOLD` waits only if it names one. A plain setup is not among
  them, because it replaces nothing. `RELEASE` and `SUPERSEDE`, which also free allocations, already waited.

**Test.** `PendingConfirmationTest.oldReservationKeepsItsAllocationIfTheConfirmationIsLost` fails without the fix, as the mutation `rule7-hold-before-confirmation` shows.
