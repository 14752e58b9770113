# console-14: a label with a comma is split

**Found by** a model tester of the booking desk.

**How it showed.** Adding a label turned `match:Leeds v York, 19:45` into two, so the feed left its match.

**Cause.** The field's text had no way to tell a separator from a comma in a value.

**Fix.** Such a value is shown and read in double quotes, as in CSV. An unquoted `, 19:45` and a repeated name are errors. Searching the text for the
stored labels was rejected, since it fails once that label itself is edited.

**Cost.** None.

**Tests.** `InputScenarios.keepsLabelsWithCommasQuotesAndSpaces`.
