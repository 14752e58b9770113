# feed-16: the listing showed a booked feed as released

**Found by** a model tester of the core. A feed was listed as `released` while its decided backup waited for a carrier, and as `scheduled` afterwards.

**Cause.** A single read waits for such a change. The listing printed the stored row.

**Fix.** The listing shows such a feed with the state of its interval and `uncertain`. Waiting would have let one dead carrier block all listings. A page with a
released feed reads the open requests once. The listing also has the feed of a recovered reservation whose `COMMIT` is being repeated, with the same flag.

**Test.** `ListingTest.marksFeedsWithACommitUnderWayAsUncertain`.
