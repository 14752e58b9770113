# cli-14: a conditional strikethrough is ignored, and a cut file releases its last rows

**Found by** the project itself, which had recorded it as a limit.

**How it showed.** A row that a rule such as `$H2="off"` strikes through was booked. A file that is cut at a line end releases up to two feeds, or a
fifth, with `--sync --yes`.

**Cause.** Conditional formatting was not read. A CSV file has no end marker.

**Fix.** `StrikeRule` evaluates the rules whose style strikes text through: comparisons with a constant, `SEARCH`, `AND` and `OR`. Any other formula
of such a rule is an error for the cells that it covers.

**Fix of the cut.** `book.row` stores the kind of line that ended the file: a total, a subtotal, a grand total or another note. If a file no longer ends in that kind, releasing
a feed needs `--max-releases`. The text of a note is not compared, because a footnote such as "Updated 3 May" changes with every version, and each change would revise every feed.

**What no fix can cover.** Take a cut file that ends in the same kind of line as the whole one did. That is a feed, or a note if the cut follows a subheading. An editor
gets the same bytes by deleting the last rows, and in the second case the footnote or its old text too. The feeds and the options are equal as well. A sync must
release the edited file's deleted rows, so it releases those of the cut one. Only the limits of two feeds and a fifth then apply.

**Test.** `WorkbookTest.stopsAtAConditionalStrikethrough` and `SyncIT.releasesNothingFromAFileThatHasLostItsTotal`. `known-bugs/clients/cut_file_releases_last_row.py` shows the rest.
