# feed-1: a deleted feed accepted requests

**Found by** a model tester of feeds. After the 200 of a `DELETE`, a `diverse_from` was booked and charged, and a `replaces` was recorded and refused.

**Cause.** `releaseFeed` did not set `deleted` if the last reservation had been released before. `resolveReplacement` never read that flag.

**Fix.** The `DELETE` always sets the flag, and a replacement checks it. `FeedChecker` no longer exempts a replacement of a deleted feed.

**Test.** `FeedIntentTest.deleteOfAFeedWithoutReservationsRejectsLaterBackups` and `FeedIntentTest.deleteOfARevisedFeedRejectsLaterReplacements` fail
without the fix.
