# cli-15: a small workbook exhausts the heap

**Found by** a model tester of the clients.

**How it showed.** A cell of 200 MiB ended `book` with `OutOfMemoryError` and exit code 1, which means a refusal.

**Cause.** A part could have 256 Mi characters in one text, and picocli does not handle an `Error`.

**Fix.** Woodstox limits a text to 1 Mi characters, whatever the zip header says. A file that still exceeds the heap is an error that names it, and
any error of the JVM exits with 2.

**Test.** `WorkbookTest.rejectsAnOversizedCell`.
