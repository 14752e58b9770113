# cli-14: a conditional strikethrough is ignored, and a cut file releases its last rows

**Found by** the project itself, which had recorded it as a limit.

**How it showed.** A row that a rule such as `$H2="off"` strikes through was booked. A file that is cut at a line end releases up to two feeds, or a
fifth, with `--sync --yes`.

**Cause.** Conditional formatting was not read. A CSV file has no end marker.

**Fix.** `StrikeRule` evaluates the rules whose style strikes text through: comparisons with a constant, `SEARCH`, `AND` and `OR`. Any other formula
of such a rule is an error for the cells that it covers.

**Fix of the cut.** `book.row` stores the kind of line that ended the file: a total, a subtotal, a grand total or another note. If a file no longer ends in that kind, releasing
a feed needs `--max-releases`. The text of a note is not compared, because a footnote such as "Updated 3 May" changes with every version, and each change would revise every feed.

**The rest.** A cut file that ends in the same kind of line as the whole one has the same bytes as one whose last rows were deleted. So releasing a last row needs `--max-releases`, unless the
file still ends in its total and no section ended there. The previous results file gives the order of the rows. A row's number in its label would go stale with each insertion, and the hash of its successor
does not fit the label's 256 bytes. A run that leaves deleted inner rows booked lists them in `RESULTS.unreleased`, since the new results lack them. Without any record, or after a reordering, every deleted row counts as a last one.

**Test.** `WorkbookTest.stopsAtAConditionalStrikethrough`, `SyncIT.releasesNothingFromAFileThatHasLostItsTotal` and `releasesAnInnerRowButNoRowThatACutExplains`.

**Changed tests.** Eleven tests of `SyncIT`, `FeedCommandsIT`, `RevisionIT` and `PendingRequestsIT` deleted a file's last row with `--yes` alone, which is the cut that must now fail. They pass `--max-releases`, and assert the same.
The finders' scripts of cli-9 (`sync_group_row_at_other_origin_not_released.py`) and cli-10 (`row_id_lost_by_events_and_move.py`, `release_backup_of_rebooked_row.py`) do so too. They fail unchanged, and pass with that option.
