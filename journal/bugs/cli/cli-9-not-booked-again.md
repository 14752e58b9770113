# cli-9: a sync cannot book a terminated feed again, or release a deleted row

**Found by** a model tester of the clients.

**How it showed.** A feed that was terminated after 15 minutes on air got 400. A second backup stayed terminated. A deleted row of a group stayed
booked at another origin.

**Cause.** The new request had the row's past start. A backup was looked up only as `ID:backup`. The release waited for an empty group.

**Fix.** A sync books only the remaining time, and a feed that is on air matches a row that starts earlier. Terminations are found by the feed's ID
(cli-3), and releases go to their own origins (cli-4).

**Test.** `SyncIT`: `booksOnlyTheRestOfATerminatedRunningFeed`, `findsABackupThatASyncHasAddedAgain` and `releasesADeletedRowOfAGroupAtAnotherOrigin`.
