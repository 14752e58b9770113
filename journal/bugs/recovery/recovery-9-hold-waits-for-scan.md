# recovery-9: holds waited for a transit domain's scan

**Found by** a model tester of restores. With 300,000 feeds, a hold beyond the restored domain stayed for 34 to 39 s. The random simulation later found a deadlock: if the record was deferred, the scan waited for that hold in turn.

**Cause.** `RecoverySignalFilter` dropped the `COMMIT` of an attempt until the scan had adopted it.

**Fix.** `CommitRelay` asks upstream for that one record, verifies its own vote in it, and forwards `COMMIT` with a new receipt. It passes the record on, since the next domain may be recovering too.

**Options.** Forwarding without the record would seal a receipt that lacks a replacement's context, so a scan of the downstream neighbour would return it as a new reservation. The receipts that a scan sealed had that fault, and now have the context too.

**Cost.** Two border messages.

**A replacement's hold in the backup** waited for the scans too, because the lost state may have terminated the old reservation with another credit. `ReleaseSearch` now reads that one record from both
neighbours, with the existing `commit_query` and `trace`, and adopts its release. It still waits for a neighbour that is down, since only that one may have the release.
`RecoveryProgressTest.holdOfReplacementInBackupWaitsForNoScan` shows it.

**Tests.** `RecoveryProgressTest.holdBeyondRestoredTransitDomainsWaitsForNoScan`. `RandomRollbackTest` now checks the holds 10 s after the last fault, and the chaos scenarios from the restored domain's election.
`RecoveryChecker` read the ledgers a second apart, and so reported a reroute that began in between as lost. It now reads them at one instant.

**Beside an upstream neighbour on an earlier release**, which answers no query, the hold still waited. The relay now forwards that `COMMIT` at once, with a receipt that has `lacks_context`.
A scan defers a downstream record with such a receipt until all scans have ended, so the upstream record, which has the context, comes first. If upstream has lost it too, it is adopted as a new reservation,
and the old one ends with its own `RELEASE`. The cases with `hasOldOrigin` of `holdBeyondRestoredTransitDomainsWaitsForNoScan` show it.
