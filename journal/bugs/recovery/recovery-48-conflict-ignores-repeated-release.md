# recovery-48: a restored transit domain kept a conflict with a reservation that it had freed

**Found by** a model tester of the operator's tools.

**Symptom.** A release waits for a carrier that is down, and the customer books the freed capacity on another path. The transit domain is restored, and adopts the second reservation first.
The first one is then a conflict, its `DELETE` stays 202, and the link is blocked.

**Cause.** The receipt of the release had reached nobody, so the record returned as unreleased. The origin's repeated `RELEASE` found no attempt record, and was dropped.

**Options.** A deposit of every pending release would add one to each `DELETE` beside a carrier that is down.

**Fix.** The `RELEASE` of a deferred attempt adopts it without the capacity check, and frees its allocation in the same entry. The signal is then handled as usual.

The first version also skipped the conflict of an unknown link. A model tester showed that the domain then took a lost border for a closed one, and answered the release in its neighbour's place. That conflict stays.

**Limit.** An origin that has lost its own pending release gets no `RELEASE`. It reports the conflict, which ends with a capacity increase or the release of the other reservation.

**Tests.** `DepositTest.repeatedReleaseEndsTheConflictOfARestoredTransitDomain` and `RestartEvidenceTest.releaseWaitsForBorderThatTheBackupLacks`.

**Still open.** The limit breaks promise V1: the retry of the `DELETE` gets 503, and the release is lost. It is a known issue in the README, with the test `DepositTest.expectedFailureOriginThatHasLostItsPendingReleaseKeepsTheConflict`.
