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
