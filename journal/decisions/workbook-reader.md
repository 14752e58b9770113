# Reading a workbook's XML directly

fastexcel-reader exposes neither fonts nor the workbook's calculation flags. So a struck row was booked, a struck 1 before a 2 was 12 Gbps, and the placeholder
0 of an uncalculated formula meant "no backup". Strict workbooks were rejected, and a cell in the column `ZZZZZZ` exhausted the heap.

| Option | Result |
| --- | --- |
| Apache POI 5.5.1 | It adds about 16 MB of jars, and failed on a part in the strict namespace. Its source has no case for ISO date cells, and reads an invalid shared-string index as an empty cell. |
| Jackson's XML binding to records | Built and discarded before a commit. It dropped a text run that is one space, and one of the test cells made it lose the rest of its row. |
| Woodstox into a small tree with local names (9a4d867) | Chosen. Both dialects read alike, and the parser's own limits bound the heap. |

The reader is larger than the one that it replaces. Reading 80,000 rows (23 MB of XML) took 5.0 s and 0.9 GB, against 5.1 s and 1.0 GB before, in one run each on a
loaded machine. Of 134 variants of two sheets, as other programs and people save them, 91 gave the expected result, 43 an error, and none another result.

## Hidden days

A start that stores 24:30 and shows 00:30 belongs to the next day if the date column has the match's date, and to that date if someone has already advanced it.
Either guess can book the wrong day. It is therefore an error, unless an earlier row has the same date and time, as it does when a formula continues that row.

## Formulas

Libraries that write workbooks set `fullCalcOnLoad`. Rejecting only a result of 0 under that flag would accept the stale results of an edited template, so every
formula under it is an error. Evaluating formulas needs a spreadsheet engine. So does conditional formatting, whose strikethrough stays unnoticed.

## Cells that are errors

Where the screen and the stored value can mean different things, `book` stops:

| Cell | Remedy |
| --- | --- |
| Text that is struck through, wholly or in part | Delete the text or the row, or remove the strikethrough. |
| Conditional formatting that strikes text through, or may | As above. `book` evaluates comparisons of a cell with a constant, `SEARCH`, `AND` and `OR`. Remove any other such rule, or save the sheet as CSV. |
| A format that divides by 1,000 without naming a unit, or that hides a duration's days or hours | Change the format, for a duration to `[h]:mm`. |
| A formula without a calculated result, as scripts and libraries write them | Recalculate the workbook in a spreadsheet program, and save it. |
| A time whose format hides a date other than the row's | Type the time again. |
| A start that shows `00:30` but stores 24:30, as a sum of times does | Type it again with the right date, or format it as `[h]:mm`. It is accepted as the next day if an earlier row has that same date and time. |
