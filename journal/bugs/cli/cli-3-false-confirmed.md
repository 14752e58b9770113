# cli-3: `confirmed` for what is not booked

**Found by** a model tester of the clients.

**How it showed.** The results said `confirmed`, with the row's values, for a feed of which only the extension was left, for a backup on another day,
and for a backup of a sixth of the bandwidth.

**Cause.** The sync compared the row with what the feed is meant to be, and took any booked reservation for its whole leg.

**Fix.** `BookedLeg` computes each leg's gaps and what it has left behind. A leg is `confirmed` only if it covers the remaining time, and the results
show its booked values. A sync repairs a gap that a termination has left, and any difference after an edit or with `--overwrite`.

**Cost.** A feed's document omits released reservations. A sync that meets a gap or a released feed therefore lists that origin's released, unfinished
reservations once.

**Test.** `SyncIT`: `buysATerminatedPartOfAnExtendedFeedAgain`, `movesABackupThatWasLeftBehindOnceTheRowIsEdited` and
`reportsAReducedBackupUntilItIsOverwritten`.
