# cli-60: a row that was released elsewhere, deleted and added again stayed released

**Found by** a model tester of the clients.

**Cause.** A sync knows a deletion by its own release, and a feed that is already released takes none.

**Fix.** The sync that sees the row leave its results file notes the released feed in `FILE.deleted.txt`. A later sync books a row whose last feed is noted there.

**Options.** A row that the results file merely lacks proves nothing, as after a killed run. A revision of a released feed would record it at the origin, but changes the API.

**Limit.** Without that file, with `--sheet`, or with `--results`, the row stays `released`, with exit code 1 and the remedy.

**Test.** `SyncIT.booksARowAgainThatWasReleasedElsewhereAndThenDeleted`. `RowModel` now expects the booking.
