# cli-55: a sync miscounts extra time after a start was changed elsewhere

**Found by** a model tester of the clients, with a fuzzer.

**How it showed.** A sync delayed an extended feed, the desk started it 15 minutes later, and the next sync kept 15 of its 30 extra minutes.

**Cause.** The sync infers from the reservations whether a start was changed alone or in a move. It needed one that ends with the row, which a delay removes.

**Fix.** Only in part. The start was changed alone if a sync made the last change of the end, and the time after the row equals the bought extra time.

**Open.** After a move to another origin, one reservation has the row and its extra time. 18:50 to 21:20 for a row of 19:00 to 21:00 can be a move with
30 extra minutes or an earlier start with 20, and only the former origin can tell. The fuzzer also found an earlier start followed by a move, which is
bought as extra time. A complete fix needs the extra time in the feed's document and in a new feed's request. There was no time for that change of the API.

**Test.** `SyncIT.keepsExtraTimeAfterADelayAndALaterStart`. `known-bugs/clients/sync_miscounts_extra_time.py` shows the rest.
