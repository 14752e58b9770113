# cli-50: ditto marks that start in a short row hid the next row

**Found by** a model tester of the clients.

**How it showed.** A row ended in a ditto mark and lacked its last cells, and the next row had a ditto mark too. Both became one valid row, so a sync
would release the second feed.

**Cause.** Since cli-43, only a record with the delimiters of two full rows was checked for a hidden feed.

**Fix.** A record is also checked if its first line is a feed, or if two of its lines have a cell that is only a quotation mark.

**Test.** `PublishedSheetTest`: `rejectsQuotationMarksThatJoinAFeedToAShortRow` and `rejectsDittoMarksThatJoinAFeedToAnIncompleteRow`, which failed before.
