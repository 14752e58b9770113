# The `DELETE` of what `extend_s` had bought released the match

**Found by** model testers of the core and of the clients, after an `extend_s` that also resized or repaired a leg.

**Cause.** The planner stretched a part that changed anyway over the extra time. The ID `FEED:REVISION` went to the leg's first new reservation.

**Options.** Listing the extra time in the stretched reservation would save a setup fee, but its ID could then not also stand for that whole reservation.

**Fix.** The extra time of an existing leg is always a reservation of its own, and only that gets the revision's ID. The others are `revision-N`.

**Cost.** One more setup fee for each such leg. IDs that an earlier release has assigned keep their meaning.

**Test.** `NamedPartTest.idOfExtendSStandsForTheExtraTimeAlone`, and a case in `acceptance/test_feed_intent.py`.
