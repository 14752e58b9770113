# cli-73: `Postponed TBC` and `Match cancelled` were booked

**Found by** a model tester of the clients.

**Cause.** The status had to start with the word, and no word could follow `postponed`.

**Options.** Searching the whole cell would reject `Rescheduled (was postponed)`.

**Fix.** Any word but `from` may follow, and `match`, `game`, `fixture`, `event` or `feed` may precede. `Postponed to 5 May` is an error too, since the row may have either date.

**Test.** `PublishedSheetTest.rejectsAnUnclearInterval`, of which three cases failed first.
