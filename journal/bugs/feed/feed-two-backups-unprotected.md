# Two working, diverse backups read `unprotected`

**Found by** a model tester, as a lead.

**Cause.** The health compared each backup only with the primary, whereas F14 asks for any two working, diverse paths. `FeedChecker` had the same mistake.

**Fix.** Backups are also compared with each other, by route, so the work grows with the number of routes and not of reservations.

**Test.** `FeedRequestTest.twoDiverseBackupsProtectAFeedWithoutItsPrimary`.
