# cli-32: `reserve --replaces` prints a wrong difference

**Found by** a model tester of the clients.

**How it showed.** For a revised feed it printed 12.00 instead of -24.00.

**Cause.** It read the credit of the named reservation, which the revision had already replaced.

**Fix.** It follows the replacements to the one that this request has replaced.

**Test.** `SyncIT.printsTheDifferenceToTheReservationThatWasReplaced`.
