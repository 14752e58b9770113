# feed-35: the `DELETE` of extra time got 200 and released nothing

**Found by** the model that wrote the fix of [feed-26](feed-26-extra-time-after-delay.md), as the limit of that fix.

**Cause.** Extra time exists only while a booked reservation lists it, and an ID without an entry looks like one that was released before. The entry was lost
when its reservation was terminated or released by its own ID, and when a move merged over 32 entries. `adc90eb` wrote none.

**Options.** The named reservation still has its first interval, but not the later cuts. Releasing that interval could cut the match, which is worse than
releasing nothing. A longer list would grow every receipt.

**Fix, in part.** Entries beyond the 32nd are merged into one that only marks their span, and the `DELETE` of an ID in that span gets 400.

**Still open.** At a termination or release, a booked reservation that carries some of the time was made to take the entry over. That passed its scenarios, and
was withdrawn: no receipt or deposit has the entry, so a restore changed the row (seed 64 of `RestoreDifferentialTest`). In that seed the entry also covered
another extension's own time. A next attempt must deposit the entry, and skip time that another entry covers. After a move by `adc90eb`, the released extension
looks like one that a shortening has removed, for which 200 is right. Telling them apart needs a replay of the old revisions, which was not attempted.

**Test.** `NamedPartTest.releaseOfExtraTimeBeyondTheListedOnesIsRejected`. `known-bugs/core/terminated_extension_keeps_extra_time.py` and
`known-bugs/upgrade/release_of_moved_extra_time_does_nothing.py` are expected to fail.
