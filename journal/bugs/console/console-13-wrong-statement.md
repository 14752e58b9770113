# console-13: a statement has other feeds or days than its fields

**Found by** a model tester of the console's views.

**How it showed.** A late answer replaced a newer table, a year of five digits dropped the filter, and a label with a space at its end matched
nothing.

**Cause.** Every answer was rendered, an invalid date was sent as null, and the label was trimmed. Two further scripts have the cause of cli-11.

**Fix.** `runAction` cancels the form's earlier action. Dates and labels go through the parsers of the booking form.

**Cost.** None.

**Tests.** `StaleViewScenarios.discardsTheLateAnswerToAnEarlierStatement`, and both tests of console-6 and console-14.
