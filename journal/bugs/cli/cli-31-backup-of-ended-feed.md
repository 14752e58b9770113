# cli-31: `release --label` skips a backup that an ended feed has left behind

**Found by** a model tester of the clients.

**How it showed.** The primary had been moved to an earlier day and had ended. The backup stayed booked, with exit code 0.

**Cause.** Feeds were selected by their state.

**Fix.** They are selected by their unfinished reservations, also as the deleted rows of a sync.

**Test.** `SyncIT.releasesByLabelABackupThatAnEndedFeedHasLeftBehind`.
