# console-12: a statement omits origins without a mark

**Found by** a model tester of the console's views.

**How it showed.** With an origin down or `--domain`, totals were too low without `+`, and the CSV file had no mark. An origin that had added its
first site was left out.

**Cause.** Only the dialog's warning knew of silent origins, and nothing of excluded ones. The third case has the cause of cli-11.

**Fix.** Such amounts end in `+`, in the label's panel too, and the CSV file has a row for each missing origin.

**Cost.** None.

**Tests.** `StaleViewScenarios.marksAStatementThatLacksOrigins`.

**A new origin.** The client found its origins once, so a later statement omitted a domain that had added its first site. A statement now includes every origin at which the list has a feed.
`StaleViewScenarios.includesAnOriginThatAddedItsFirstSiteAfterAnEarlierStatement` replaces the script that showed it.
