# recovery-48: a restored transit domain kept a conflict with a reservation that it had freed

**Found by** a model tester of the operator's tools.

**Symptom.** A release waits for a carrier that is down, and the customer books the freed capacity on another path. The transit domain is restored, and adopts the second reservation first.
The first one is then a conflict, its `DELETE` stays 202, and the link is blocked.

**Cause.** The receipt of the release had reached nobody, so the record returned as unreleased. The origin's repeated `RELEASE` found no attempt record, and was dropped.

**Options.** A deposit of every pending release would add one to each `DELETE` beside a carrier that is down.

**Fix.** The `RELEASE` of a deferred attempt adopts it without the capacity check, and frees its allocation in the same entry. The signal is then handled as usual.

The first version also skipped the conflict of an unknown link. A model tester showed that the domain then took a lost border for a closed one, and answered the release in its neighbour's place. That conflict stays.

**The origin** gets no `RELEASE`, so it kept the conflict. It now deposits a release whose next domain is disconnected, whose signal stalls, or which waits for a permit, and the 202 waits for that.
A recovery adopts such a reservation without the capacity check, and frees it at once. An ordinary release still has no deposit.

**Tests.** `DepositTest.repeatedReleaseEndsTheConflictOfARestoredTransitDomain`, `DepositTest.originKeepsItsPendingReleaseAndTheReservationThatHasTakenItsCapacity` and `RestartEvidenceTest.releaseWaitsForBorderThatTheBackupLacks`.
