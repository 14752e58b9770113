# recovery-17: a removal during a recovery

**Found by** a model tester of the operator's tools. A recovering domain removed a link whose reservation it had not yet recovered, and then could not apply the record.

**Cause.** The checks of a configuration change read only the present calendars.

**Fix.** `CallGuard.checkConfigChange` answers 503 to the removal of a link, site or neighbour, a capacity cut and a maintenance window while the domain may lack a record.
After `carrier resume --force` only the removal of a link or site still waits, until the missing neighbours are recovered, written off or removed.

**Wrong guess.** A cut first waited for every neighbour. A model reviewer showed that beside a dead one it was then possible only after the forced resume, which sold the old capacity.
A cut is reversible, so it now waits only for the neighbours that can use the link.

**Cost.** The operator repeats a lost removal only in `awaiting_resume`.

**Tests.** `RestartEvidenceTest.recoveringDomainRejectsRemovalOfCapacity` and `deadNeighbourPreventsNoCutOfOtherLinks`.
