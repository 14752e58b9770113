# money-9: a quote omitted an outage's credit

**Found by** a model tester of feeds.

**Symptom.** The quote of a revision of an impaired feed showed a higher cost than the revision had.

**Cause.** `Quote` summed the credits by its own formula, which lacked the disruptions.

**Options.** Adding them to that formula would have kept two.

**Fix.** It calls `Release.beginReplacement`, as the purchase does.

**Cost and limits.** None.

**Test.** `MoneyModelTest` checks the quote of each replacement.
