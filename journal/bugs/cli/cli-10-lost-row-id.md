# cli-10: commands lose a row's ID

**Found by** a model tester of the clients.

**How it showed.** After a row was booked again, `release ID:backup` exited with 0 and released nothing, and `events ID` omitted the new feed. After a
move, the ID was ambiguous.

**Cause.** Only three commands followed a row, only by its plain ID, and only within one origin.

**Fix.** `ReferenceResolver` serves `get`, `extend`, `release`, `reserve` and `quote`, and `events` uses the same `RowFeeds`. An ID at several origins
is one row if it has the same schedule at each. The ID of a part that is not booked is looked up in the row's present feed.

**Test.** `SyncIT`: `keepsTheIdOfARowThatWasBookedAgain` and `completesAnInterruptedMove`.
