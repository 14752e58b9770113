# feed-26: the release of extra time cut a delayed match

**Found by** model testers of the core and of the clients. After a delay of an hour, the `DELETE` of 30 minutes of extra time released an hour of the match too.
With two extensions, that of the first cut a gap into the match. After a move to another day it got 200 and released nothing.

**Cause.** A revision keeps each hour in the reservation that paid for it, so it stretches, keeps or releases the extension while the extra time moves. The ID
still named the reservation.

**Options.** Moving every part by the delay would let the refund tiers charge for time that the feed keeps. The first fix took the last minutes of the
replacement for the extra time, which failed for a kept or released extension and caused feed-27 and feed-28. A table in the intent would grow every receipt of
a large feed.

**Fix.** Extra time is stored apart from what carries it. A booked reservation lists it (`ExtraTimes`), `FeedIntent.shift_s` sums the moves, and a replacement
inherits the list. If a change releases that reservation, one of its members adopts the list. A `DELETE` cuts the listed interval out of the leg in one
transaction (`PartialRelease`) and drops the entry, so a repetition does nothing.

**Cost.** New optional fields. Such a `DELETE` needs every carrier of the path, and otherwise gets 503 and releases nothing. A cut in the middle of a
reservation buys its later half anew, with a setup fee. A reservation lists at most 32 extra times. [feed-35](feed-35-lost-extra-time.md) has the cases in which an
entry was lost.

**Test.** `ExtraTimeModelTest` compares random extensions, moves, reroutes and releases with a model that knows no reservations.
`acceptance/test_feed_intent.py` has the case on real processes. `FeedChecker` now takes the start of extra time from the stored list, which that model checks
independently, and checks the replacement of an extension in place of `RequestChecker`.
