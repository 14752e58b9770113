# cli-42: `GMT/BST` in a heading booked summer feeds an hour late

**Found by** a model tester of the clients, as a regression since `adc90eb`. `Sgmt start` had the same effect.

**Cause.** The pattern for a zone in a heading had no boundary before it, and ignored an abbreviation beside it.

**Fix.** It excludes the abbreviations of "segment" and "management". A first fix required the start of a word, and so ignored `STARTUTC`, as a model reviewer found. With an abbreviation in the heading, that is checked against `--timezone` instead.

**Test.** `PublishedSheetTest.readsASummerTimeUnderAHeadingWithGmt`.
