# feed-7: an extension stayed on a path that was out

**Found by** a model tester of feeds. An outage that began at the feed's end made `extends` fail beside a free link.

**Cause.** The origin learns only of the outages that overlap a booked reservation.

**Fix.** `Refusal.link_out` says that an outage or maintenance is the cause, and the extension then gives up its path. A carrier of an earlier release does not
set it. Two leads are fixed with it: an extension now inherits `diverse_from_path`, and its own price limit no longer applies to later extra time.

**Test.** `FeedRoutingTest.extensionLeavesAPathThatIsOutOnlyForTheExtraTime`, `rerouteOfAnExtensionAvoidsTheDiversePath` and
`priceLimitOfAnExtensionDoesNotApplyToLaterExtraTime` fail without the fix.
