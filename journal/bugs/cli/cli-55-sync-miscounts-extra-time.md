# cli-55: a sync miscounts extra time after a start was changed elsewhere

**Found by** a model tester of the clients, with a fuzzer.

**How it showed.** A sync delayed an extended feed, the desk started it 15 minutes later, and the next sync kept 15 of its 30 extra minutes.

**Cause.** The sync infers from the reservations whether a start was changed alone or in a move. It needed one that ends with the row, which a delay removes.

**First fix.** A further heuristic, which left two cases. After a move to another origin, 18:50 to 21:20 for a row of 19:00 to 21:00 can be a move with 30 extra
minutes or an earlier start with 20. And an earlier start followed by a move was bought as extra time.

**Fix.** The origin sums by how much revisions have changed the start (`start_shift_s`), and by how much they have moved the whole feed (`moved_s`). `book.row` stores
the sums at which the feed would have the row's times, also in a feed at a new origin. The command adds the customer's own `replaces` from the listing. If the
result explains the feed's start, the extra time is exact. Otherwise, as after a move by an earlier release, the old estimate counts only if it equals the purchases.
In every other case the row is `changed`, with the cause and the remedy.

**Options.** The origin's own extra time is cut by a shorter row and omits a later end, so a sync would have booked other times than before. Counting `replaces` in the origin
would make the sums depend on the order in which a recovery returns records.

**Cost.** Up to 22 bytes in `book.row`, and 14 in an intent. A run that edits an extended feed lists its origin's released reservations once.

**Test.** `SyncIT.keepsExactlyTheExtraTimeAfterChangesElsewhere`, of which five cases failed without the origin's sums, and `reportsAmbiguousExtraTimeOfAFeedOfAnEarlierRelease`.
