# recovery-14: a rollback to a busier history

**Found by** a model tester of restores. A domain was rolled back, served, and then returned to a later snapshot of its first history. A revoked token worked, and a refused request got 201.

**Cause.** `PositionExchange.findLoss` compared counts even for an epoch that this history lacks. The other history had the higher counts.

**Fix.** An unknown epoch proves a loss, unless it precedes the 64 that are kept. A position names the latest configuration change by its `seq` and time, which this history must have.

**Cost.** Two optional fields in the signed position, which the neighbour does not decode.

**Tests.** `RestartEvidenceTest.detectsRollbackToBusierHistory` and `acceptance/test_restart_evidence.py`.
