# cli-6: a workbook's number format is misread

**Found by** a model tester of the clients.

**How it showed.** 50 under `[>=1000]0.0," Gbps";0" Mbps"` was booked as 50 Gbps. A duration that showed 2:30 was booked as 26.5 hours. 7 under
`"FEED_"000` became a time.

**Cause.** Regular expressions removed conditions, sections and padding without regard to quotes. Only starts and ends were checked for hidden days.

**Fix.** `CellFormat` splits a format into tokens and sections. It applies conditions, scaling commas, text between digits, the text section, and a
zone after a time. A scale without a unit, and a duration that hides days or hours, are errors.

**Options.** A library's formatter rounds as the screen does, whereas `book` keeps all stored digits; `workbook-reader.md` has the other reasons
against Apache POI.

**Test.** `WorkbookTest`: `readsANumberAsItsFormatShowsIt` and `rejectsAFormatThatHidesPartOfAValue`.
