# cli-43: a title with a date, or a cell of two lines, was taken for a feed

**Found by** a model tester of the clients, as a regression since `adc90eb`.

**Cause.** Any text that starts with a digit counted as a bandwidth. The last line of a quoted cell is followed by the row's own cells, and so resembled a feed.

**Fix.** A bandwidth is one number with a unit. A record hides a second feed only if it has the delimiters of two rows.

**Test.** `PublishedSheetTest.readsATitleWithADateAndACellWhoseSecondLineHasAComma`.
