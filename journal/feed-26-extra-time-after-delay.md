# feed-26: the release of extra time cut a delayed match

**Found by** model testers of the core and of the clients. After a delay of an hour, the `DELETE` of 30 minutes of extra time released an hour of the match too.

**Cause.** A revision keeps each hour in the reservation that paid for it, so a delay stretches the extension over the match. The ID of the extension then named
all of that.

**Fix.** `NamedPart` says what an ID stands for, for `DELETE`, the refund preview and `replaces`. The ID of extra time stands for as much time as it bought, at
the end of its replacement. The `DELETE` replaces that reservation with a shorter one on the same path. Moving every part by the delay was rejected, because the
refund tiers would charge for time that the feed keeps. The cost: such a `DELETE` needs every carrier of the path, and otherwise fails and releases nothing. Two
cases are unchanged: an extension that the delay left as it was is released with its own times, and the `DELETE` of a part that a revision has released does
nothing.

**Test.** `NamedPartTest`, whose cases fail without the fix, and `acceptance/test_feed_intent.py`. A lead is fixed with it: `extends` rejected the feed's ID
once a revision had released the first reservation.
