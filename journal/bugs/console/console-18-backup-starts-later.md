# console-18: a quoted backup started a second after its primary

**Found by** a model tester of the clients.

**Cause.** Both were quoted without a start, and each was booked with that of its own quote.

**Fix.** The backup is quoted with the primary's start.

**Test.** `AccessScenarios.quotesABackupWithTheStartOfItsPrimary`.
