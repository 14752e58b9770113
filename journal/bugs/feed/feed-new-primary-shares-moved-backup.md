# A new primary took the route of a moved backup although another was free

**Found by** `RevisionTest.test_backups_of_a_released_primary_move_and_stay_diverse`, which failed in some runs because the choice among equal routes is random.

**Cause.** A primary may share the route of a backup that follows another backup, but prefers not to. `Diversity.listFollowerRoutes` looked for such backups only among the booked
reservations. If the revision moved the feed, those had the old interval and did not overlap the new primary. The first guess, that the revision bought a terminated backup again, was wrong.

**Fix.** It considers the members of the transaction, and the booked reservations that the transaction leaves unchanged.

**Test.** In `FeedBackupTest`, without the fix, `newPrimaryAvoidsMovedBackupsThatFollowEachOther` fails for 5 of 8 seeds, and `primaryWhoseRouteIsFullAvoidsAMovedBackupThatFollowsAnother` for 7.
