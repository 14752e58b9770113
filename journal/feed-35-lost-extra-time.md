# feed-35: the `DELETE` of extra time got 200 and released nothing

**Found by** the model that wrote the fix of [feed-26](feed-26-extra-time-after-delay.md), as the limit of that fix.

**Cause.** Extra time exists only while a booked reservation lists it, and an ID without an entry looks like one that was released before. The entry was lost
when its reservation was terminated or released by its own ID, and when a move merged over 32 entries. `adc90eb` wrote none.

**Options.** The named reservation still has its first interval, but not the later cuts. Releasing that interval could cut the match, which is worse than
releasing nothing. A longer list would grow every receipt.

**Fix.** At such a release, a reservation that carries some of the time takes the entry over (`ExtraTimes.transferExtraTimes`). Entries beyond the 32nd are
merged into one that only marks their span, and the `DELETE` of an ID in that span gets 400. `Outcomes` now lets a booked reservation gain the entries of others.

**Still open.** After a move by `adc90eb`, the released extension looks like one that a shortening has removed, for which 200 is right. Telling them apart needs
a replay of the old revisions, which was not attempted. The entry is not taken over while another change of the feed is open, or by a recovery from receipts.
These two cases have no script.

**Test.** `NamedPartTest`: `releaseOfExtraTimeOutlastsTheReservationThatListsIt` and `releaseOfExtraTimeBeyondTheListedOnesIsRejected`.
`known-bugs/upgrade/release_of_moved_extra_time_does_nothing.py` is expected to fail.
