# cli-70: during extra time, `release FEED:NAME` did not name the backup's extra time

**Found by** a model tester of the clients.

**Cause.** That release ends the feed, and the command named only the reservations of unfinished feeds.

**Fix.** It names those of every feed that has a booked reservation which has not ended.

**Test.** `SyncIT.keepsTheHistoryOfRowsAfterTheirEnd`.
