# console-19: a feed that its customer had released read `terminated`

**Found by** a model tester of the clients.

**Cause.** The fix of console-10 forgot a termination only at a later event about health. The origin sends `unprotected` before a backup's termination, and none for the repair of a single leg.

**Fix.** A termination that directly follows `unprotected` does not count, and a later confirmation ends one.

**Test.** `StaleViewScenarios.showsAReleaseAfterATerminationThatLeftTheFeedWorking`.
