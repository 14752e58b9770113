# console-6: an invalid or ambiguous start books another time

**Found by** a model tester of the booking desk.

**How it showed.** A year of five digits booked from now. A skipped 02:30 became 03:30, and a repeated one took the first offset.

**Cause.** `Date.parse` gives NaN for the first, which counted as an empty field, and picks an offset for the others.

**Fix.** `readLocalTime` and `readLocalDay` read every date field. An incomplete date, another number of digits, and a time with no or two offsets are
errors. An interval across a change of offset names both zones.

**Cost.** The console cannot enter a start in the repeated hour; the commands can.

**Tests.** `InputScenarios.rejectsAYearOfFiveDigits`, `rejectsSkippedAndRepeatedTimesAndNamesBothZones`.
