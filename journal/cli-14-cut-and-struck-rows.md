# cli-14: a conditional strikethrough is ignored, and a cut file releases its last rows

**Found by** the project itself, which had recorded it as a limit.

**How it showed.** A row that a rule such as `$H2="off"` strikes through was booked. A file that is cut at a line end releases up to two feeds, or a
fifth, with `--sync --yes`.

**Cause.** Conditional formatting was not read. A CSV file has no end marker.

**Fix.** `StrikeRule` evaluates the rules whose style strikes text through: comparisons with a constant, `SEARCH`, `AND` and `OR`. Any other formula
of such a rule is an error for the cells that it covers.

**The cut is not fixed.** Take a text file whose last line is a feed. Deleting that row and cutting the file before it give the same bytes, with the
same feeds and options. A sync must release the first, so it releases the second. This proof does not cover a file that ended in a total or a
footnote, whose absence a sync could notice but does not.

**Test.** `WorkbookTest.stopsAtAConditionalStrikethrough`.
