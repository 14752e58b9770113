# cli-7: a wrong time is booked

**Found by** a model tester of the clients.

**How it showed.** `Start UTC*` was read in `--timezone`. `0900-1100` and `22:00-01:00` were read as offsets. `Hours` was ignored beside `Minutes`.

**Cause.** The heading had to end in `utc`. Ranges had a pattern of their own, which knew one spelling. The first name of a column won.

**Fix.** A zone is found anywhere in a heading. The range check works on the parsed time, in whichever spelling. Two durations in different units that
disagree are an error.

**Cost.** `2027-03-06 19:45-05:00` must stay an offset. With an ISO date, a space and no seconds, the text is an error if the range would last up to
four hours or end before 03:00. That rejects `23:00-03:00` also where the offset is meant.

**Test.** `PublishedSheetTest`: `readsTheInterval`, `rejectsAnUnclearInterval` and `readsTheZoneOfASelectedHeading`.

**Wrong guess.** The first fix also took a bare abbreviation for a zone. A model reviewer showed that `End incl. ET` and `EST. END` then booked New York
time. Such a word now only causes an error where it would change the time.
