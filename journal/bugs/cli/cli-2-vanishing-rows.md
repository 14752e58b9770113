# cli-2: rows vanish from a file

**Found by** a model tester of the clients.

**How it showed.** A sort that included the header put two feeds above it. Two ditto marks made one CSV cell of the line between them. A sync released
those feeds as deleted.

**Cause.** Everything above the header was taken for a title, and a quoted cell may span lines.

**Fix.** `Header.resemblesFeed` recognizes a line with an ID, two sites, and a bandwidth or a time. Above the header or inside a quoted cell, such a
line is an error. Titles are named as skipped.

**Options.** Counting the delimiters in a cell would reject a long note with commas. Booking the rows above the header would book a template's example
row.

**Test.** `PublishedSheetTest`: `rejectsAFeedAboveTheHeaderButNoTitle` and `rejectsDittoMarksThatJoinTwoFeedsButNoNoteOfSeveralLines`.
