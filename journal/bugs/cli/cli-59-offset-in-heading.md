# cli-59: an offset in a heading was misread or ignored

**Found by** a model tester of the clients.

**How it showed.** `KO UTC+2h` was read as UTC, and `KO GMT+10hrs` as UTC+1. `KO +02:00`, `KO SGT` and `KO US/Eastern` took `--timezone`.

**Cause.** No letter could follow the zone, so the pattern gave up digits until none did. The other forms were unknown.

**Fix.** An offset is read whole. A bare offset and more abbreviations are errors where they would change the time, as `CET` is.

**Options.** Taking every word in capitals for a zone would reject `KO TIME`. An abbreviation outside the list is therefore still a zone only in brackets.

**Test.** `PublishedSheetTest`: `readsTheZoneOfASelectedHeading` and `rejectsAnUnresolvedAbbreviationInASelectedHeading`.

**A regression of this fix.** A model tester found that `UTC+8 SGT` had become an error. An offset now stands beside the abbreviation of a zone without daylight saving (`PublishedSheetTest.readsTheZoneOfASelectedHeading`).

**Seen failing.** With `Zones` from before the fix, five cases of the first test failed, and four of the second.
