# cli-17: a format that groups thousands with a space is rejected

**Found by** a model tester of the clients.

**How it showed.** A bandwidth under `#\ ##0` was an error.

**Cause.** Everything after the format's first run of digits was appended to the number as text.

**Fix.** `CellFormat` (cli-6) fills all placeholders, and drops a space or an apostrophe between them.

**Test.** `WorkbookTest.readsANumberAsItsFormatShowsIt`.
