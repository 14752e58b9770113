# feed-31: `replaces` counted its duration from an outdated start

**Found by** a model tester of the fix of feed-23. After an earlier start and another revision, a replacement of 3,600 s made the feed last 4,200 s.

**Cause.** `NamedPart` took the later of the feed's start and that of the named reservation.

**Fix.** A chain of replacements counts how often its start has moved with the feed's. If that has happened since the named reservation, the feed's start
applies. Always taking it would be wrong for a backup with a time of its own. It costs one optional field. `FeedChecker` had the same mistake.

**Test.** `NamedPartTest.durationOfAReplacementCountsFromAStartThatWasMovedEarlier`.
