# cli-63: a move to another origin released extra time that was bought during the run

**Found by** a model tester of the clients.

**Cause.** The release of the old feed had no preconditions, and the next comparison preferred the new feed.

**Fix.** A release takes preconditions, and a sync sends them. While both feeds are booked, the comparison merges the row with the old one, unless the new one was changed elsewhere. That also covers a killed run.

**Limit.** An origin on an earlier release takes no preconditions with a release. A value that only the old backup was given in that time is not carried over.

**Test.** `SyncIT.keepsAChangeOfTheOldFeedOfAnUnfinishedMove`.

**A regression of that fix,** found by a model tester of the commands: a release at the new origin sets no `changed_by`, so the sync that finished the move bought that backup again.
Such a release now counts as a change. Without that, the sync in `keepsTheReleaseOfTheNewBackupOfAnUnfinishedMove` bought the backup.
