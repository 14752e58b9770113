# recovery-17: a removal during a recovery

**Found by** a model tester of the operator's tools. A recovering domain removed a link whose reservation it had not yet recovered, and then could not apply the record.

**Cause.** The checks of a configuration change read only the present calendars.

**Fix.** `CallGuard.checkConfigChange` answers 503 to the removal of a link, site or neighbour, a capacity cut and a maintenance window while the domain may lack a record.
After `carrier resume --force` only the removal of a link or site still waits, until the missing neighbours are recovered, written off or removed.

**Cost.** The operator repeats such lost changes only in `awaiting_resume`.

**Test.** `RestartEvidenceTest.recoveringDomainRejectsRemovalOfCapacity`.
