# Review of the tests of 0.5.0

A model reviewer that wrote none of the changes read the diff of the tests, checkers, models, mutations, audit, fault scenarios and CI from `4c695a28` to `5fa98e8c`.
It ran only the tests that this page says it ran. Of the new console tests it read a part.

## Weaker, and restored

| Check | It had lost | Now |
| --- | --- | --- |
| The stage `full-scale` | On fewer than 32 cores it was skipped, and `.ci/run` passed. | It fails there again. |
| The stage `chaos` | It ran only on the image. JVM nodes, which `bwbroker node` starts, got only the scenarios that need JVM flags. | Every scenario runs on JVMs again, with the same preset and rate, and `image-chaos` repeats them on the image. All 31 jobs on JVMs pass. This row was added after the review ([CI](../decisions/ci-processor-time.md)). |
| `DepositTest.laggingNeighbourGetsTheRecoveredDeposits` | Its successor had no further restore before the late deposit returns. | `WitnessTest.witnessesGetTheDepositsThatReturnLate` has both cases, and passes. |
| `DepositTest.neighbourStoresDepositsUpToItsQuota` | No successor restarted the witness. | `WitnessWindowTest.windowStaysBoundedAcrossARestartOfTheWitness` passes. |

Running the deleted `laggingNeighbourGetsTheRecoveredDeposits` on the new code showed a bug. A second restore from the same backup took back the deposits that `--abandon-deposits` had given up,
and one displaced a reservation that had been confirmed since. `WitnessTest.abandonedDepositStaysAbandonedAfterAFurtherRestore` covers the fix. The remainder was [witness-9](../bugs/recovery/witness-9-abandoned-deposits-return.md).

## Weaker, and left so

| Check | What it accepts or omits now | Why it stays |
| --- | --- | --- |
| `DeadCarrierChecker` | A restarted origin keeps an undecided attempt while a dead neighbour is one of fewer than three witnesses. Two cases of `RestartEvidenceTest` pin a live witness to avoid that. | It narrows promise 3, as the guarantees say. [recovery-26](../bugs/recovery/recovery-26-waiting-origin-commits.md) proves that the hold must wait. |
| `RecoveryChecker` | An answer may be lost if the origin had no session with a witness. Before, any neighbour counted. | Only witnesses get deposits. |
| `WitnessTest.answerWaitsForAWriteQuorumUntilItsTimeout` | A call is answered without its deposit after 2 s beside silent witnesses. `answerWaitsForOneConnectedNeighbour` required 503. | A stated limit of the guarantees. |
| `WriteOffLedgerChecker`, `WriteOffTest`, `test_money`, the audit | The two sides of a dead carrier may differ on a release that has crossed it. The audit accepts any credit up to the charge for a presumed hop behind an omitted domain, and a partial credit of a 410 there. | [Presumed credits](../decisions/presumed-credits.md). After the return, all ledgers must now agree. |
| `DomainModel` | A credited record may change by an upstream presumption. | The earlier figures must remain in it. |
| `FeedChecker` | A replacement of extra time that overlaps another part of its leg may count from its reservation instead of its segment. | Without this and the former tolerance for late reroutes, 2 of 300 seeds of `abstractBackendKeepsFeedInvariants` fail. The one that was read, 244, is this case. [The product was wrong](../bugs/feed/feed-overlapping-parts.md), and the tolerance is gone. |
| `FederationModel` | The arrival of a `REFUSED` counts as progress toward the deadline, for every attempt. | The origin cannot act on it earlier. Seed 360 of `abstractBackendFinishesAroundADeadCarrier` failed that check before. |
| The audit's `ReplacedLoads` | The holds of a revision count once with all that it replaces or releases. | That is the fix of feed-42. |
| `test_booking` | `release` of a plain ID, and `--label`, succeed beside a silent carrier. No case reads a qualified ID meanwhile. | [Silent origins](../decisions/silent-origins.md). |
| `scripts/test-quick` | 20 seeds of two random tests, and no `OutageBudgetTest` | The stage `simulation` runs them whole. |
| New seeds, `known-bugs/` | They are outside the gate, and jqwik has a fixed seed. | They failed commits by chance. |

The audit ignores an adjustment whose reservation has no credit in that domain, since it may have read the credits first.

## As strict, or stricter

| Tests | Verdict |
| --- | --- |
| The other stages of CI | Every `*Test` class of the seven modules was found by the console launcher's discovery. The `*IT` classes, acceptance classes and scenarios are listed from the source. A failed assumption appears as `<skipped>` in the launcher's report, which fails the job. Seed counts are unchanged. |
| `mutations.toml`, `model/` | None is deleted, and the edited mutations have the same effect. |
| `ScenarioRun`, `Audit` | Stricter: a lost decision fails a scenario unless it was in flight at the loss, and is never excused at the origin. |
| `SignalNetwork`, `RandomRun` | Stricter: slow processing no longer counts as a fault, and every run has some. The fixed seeds therefore take other courses. |
| `Outcomes`, `LedgerChecker`, `FeedChecker`'s health | Stricter or equal. They follow the new fields. |
| `FeedIntentModelTest`, `NamedPartTest`, `LegacyMoveTest`, `FeedMigrationTest`, `RestoreDifferentialTest` | Stricter or equal. They compare segments or whole rows. |
| `rolling_upgrade` | Stricter: the racing workload with exact credits. It starts only from `4c695a28`. |
| `test_moved_extension_upgrade` | It opens stored data. Three cases that got 400 now release exactly the extension's hours. |
| `SafetyRuleTest` | One case waits 1 s instead of 0.5 s for the first `INQUIRE`, and one delivers the repeated `HOLD` itself. Their assertions are unchanged. |
| `RestoreTest` | Three cases also drop deposits, since their conflict no longer arises otherwise. |
| `DepositTest.alteredDepositIsUnverified`, `DishonestRecoveryTest` | They still reach the check of the seal, because the page's checksum stays valid. |
| The other cases of `DepositTest` and `CreditTest`, `test_deposits`, `test_carrier_commands`, `LyingNeighbourTest` | They wait for the witnesses, pass the new option, or expect the stronger result. |
| `SyncIT`, `FeedCommandsIT`, `RevisionIT`, `PendingRequestsIT` | They pass `--max-releases`, and new cases require it. |
| The console's scenarios | They expect the new texts, at least as exactly. |
| `NodeIdentityTest`, `HeapTrimmerTest`, `Http2Test`, `GroupConnectionsTest`, `InvalidPeerTest`, `TestPeer`, `mock_neighbour` | They call the new reload, check or timer, or open a session as a current peer does. No assertion is gone. |
| `NodeImageTest`, `DistributionIT`, `DocumentationIT`, `SlowLinkTest`, `RocksStoreTest`, `StoreLayoutTest`, `UnknownOutcomeTest`, `ArchitectureTest`, the other upgrade tests | Equal or stricter. They follow signatures, paths, packages and versions. |
| `LegacyReplacementTest`, `DescriptorWithoutSerialTest`, version 2 in `SignalCodecTest`, the old origin in `RecoveryProgressTest`, `known-bugs/upgrade/` | Deleted with the peers before `4c695a28`. |

## Expected failures that are gone

| Known issues | Successor |
| --- | --- |
| recovery-26, -43, -48, -51, feed-48, -50, replica-8, -9 | The same test, with the right value |
| recovery-41, -46, -49 | The same test. `--force` is refused in their state, and `--abandon-deposits` states the loss. |
| dead-10, -18, -19, operator-15 | `AdjustmentTest`, `test_money`, `test_removals` |
| recovery-38, -40, -44, -50 | `RestartEvidenceTest`, `DepositContentTest`, `test_tokens`. A transit domain can still lose the decisions of its last round trip. |
| feed-42, -44, -61, cli-14, -71, -77 | `RevisionLoadTest`, `NamedPartTest`, `SyncIT` |
| recovery-7's full quota | `WitnessWindowTest` |
| The rest of recovery-7, recovery-21, replica-5, money-29 | Limits in the guarantees, with their arguments in `bugs/`. The last two keep their tests. |
| recovery-25, console-16, feed-29, upgrade-2, -5, -10, -13 | None. They need a release before `4c695a28`. |

## Later changes

Two further reviewers, models that wrote none of them, read these and ran nothing.

| Change | Verdict |
| --- | --- |
| `FederationModel` counts the arrival of a `REFUSED` as progress | The old rule was wrong for an inherited attempt, which has no deadline. |
| `FeedChecker.checkIndirectReplacement` | The old rule was wrong, and the new one is an exact equality. |
| `CheckedFederation.countNewlyAffordableReroutes` | The old rule was wrong. The new one was too lenient, since it scaled the setup fees with the time too. [Corrected](#corrected-since). |
| The test of a closed border pauses the former neighbour | As strict for the 503. No test showed a case that needs the temporary link. [Corrected](#corrected-since). |
| `signal_nodes` waits for SIGSTOP | It would have let syncs finish before the power loss, so that test does not wait. |

## Corrected since

| Check | It accepted | Now |
| --- | --- | --- |
| `CheckedFederation`, late reroutes | First any reroute of a running feed after a refusal for `capacity`. Then any whose total, scaled with the time, exceeded its present limit. | `ReroutePrices` computes the price and the limit of 4.5 s earlier from the offers, and requires a stored refusal. It does not read that refusal's reason, so `Rerouter` still stores only the first lasting one. `LateRerouteTest` has a reroute that it must accept, and one that it must reject and the old rule accepted. |
| The temporary link of a closed border | The records returned with or without it. | `ExpiredFormerSessionTest` requires `unheard` until the link is added. The other test adds none, so it needs the former session. |
