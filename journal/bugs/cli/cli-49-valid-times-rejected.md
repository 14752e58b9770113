# cli-49: times and durations that `adc90eb` read were errors

**Found by** a model tester of the clients, as regressions from the fixes of cli-6 and cli-7.

**How it showed.** `book` rejected the time formats `hh:mm" KO"`, `LT`, `UK` and `LOCAL`, `Minutes` 100 beside `Hours` 1.67, and `7:30pm-05:00`.

**Cause.** Every short word in capitals after a time format was a zone. Two durations had to be equal to the second. Every negative offset after a
time without an ISO date could be the end of a range.

**Fix.** A list names the suffixes that are no zone, and `UK` is Europe/London. A duration with decimals agrees with any that rounds to it. After AM or PM,
an offset from -03:00 to -09:00 is one if the range would last over four hours.

**Options.** Ignoring every unknown suffix, as `adc90eb` did, books `15:00 SAST` or `15:00 NY` in the wrong zone. A tolerance for whole hours would take
`Hours` 1 beside `Minutes` 45 for 45 minutes.

**Still errors.** `7:30am-09:00` and `11:30pm-03:00` can be ranges, and so can `1945-0500`. `adc90eb` read them as offsets.

**Test.** `WorkbookTest.readsTheSuffixOfATimeFormat` and `PublishedSheetTest.readsTheInterval`, which failed before.

**A later lead.** `10:30pm-03:00` was still an offset, although it can be a range. It is now an error if the row ends at 03:00 by an end without a zone, or by its duration. Otherwise
the row itself contradicts the range. Three cases of `PublishedSheetTest.rejectsAnUnclearInterval` failed before.
