# feed-35: the `DELETE` of extra time got 200 and released nothing

**Found by** the model that wrote the fix of [feed-26](feed-26-extra-time-after-delay.md), as the limit of that fix.

**Cause.** Extra time exists only while a booked reservation lists it, and an ID without an entry looks like one that was released before. The entry was lost
when its reservation was terminated or released by its own ID, and when a move merged over 32 entries. `adc90eb` wrote none.

**Options.** The named reservation still has its first interval, but not the later cuts. Releasing that interval could cut the match, which is worse than
releasing nothing. A longer list would grow every receipt.

**First fix.** Entries beyond the 32nd are merged into one that only marks their span, and the `DELETE` of an ID in that span gets 400.

**A withdrawn attempt.** At a termination or release, a booked reservation that carries some of the time was made to take the entry over. No receipt or deposit
had the entry, so a restore changed the row (seed 64 of `RestoreDifferentialTest`). In that seed the entry also covered another extension's own time.
Keeping such entries in the feed's intent was considered too, but every cut of extra time would then need a second implementation.

**Fix.** The same takeover, in `ExtraTimes.listAdopters`, with three differences. A recovery copies `extra_times` from the deposit. The entry ends where later
extra time starts. It leaves out the interval of the ended reservation, or a repeated `DELETE` could cut a match that was moved over it. Two twins have the same
fix: a shortening that releases the reservation with the entry and buys nothing, and a takeover during the commit of the adopter's replacement.

A move by `adc90eb` is replayed from its stored revision, at the first `DELETE` or refund of the extension (`LegacyMove`). That needs the leg as the move has
left it. If the feed has changed since, or the leg had gaps, the call gets 400 and releases nothing, because a guess could cut the match.

**A regression of that replay.** A model tester found that it cut booked time if a part at either end of the leg had been terminated, because it took the booked parts for the old
interval. It now applies only to a revision that keeps the duration, and whose old parts have exactly that duration. Other cases get 400, also some shortenings for which 200 would be right.

**Limit.** The deposit is the only copy of an adopted entry. Without it, a recovery repeats the takeover from the release's receipt, on the reservations that have returned so far.

**Test.** In `NamedPartTest`: `extraTimeOutlastsTheTerminationOfTheReservationThatListedIt`, `extraTimeOutlastsAShorteningThatReleasesTheReservationThatListedIt`
and `releaseOfExtraTimeBeyondTheListedOnesIsRejected`. `LegacyMoveTest`. The simulation's `Outcomes` now lets a confirmed row gain the entries of other reservations, but no other change of the list.

With the product code of `9aad8d17` reverted, a model reviewer saw `LegacyMoveTest.legThatLacksItsFirstPartHasNoKnownInterval` fail. Its condition on the revision's fields in `LegacyExtraTimes` had no test. Without it, the history `postponed-duration` of `acceptance.moved_extension_upgrade` now fails with 200 instead of 400.
