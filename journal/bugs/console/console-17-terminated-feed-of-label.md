# console-17: Change on a label said that all was booked beside a terminated feed

**Found by** a model tester of the console.

**Cause.** A label's summary omitted wholly terminated feeds, and the form spoke of all values although it had only the remaining feeds. It also omitted the
warning about origins that do not answer.

**Fix.** The summary names the terminated feeds that have not ended. The panel, the form's message and the question of a release show them with that warning.

**Options.** A released feed cannot be revised, so buying it again needs a new ID, which the user chooses.

**Test.** `StaleViewScenarios.namesTheTerminatedFeedOfALabel`, which failed before.
