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
| `FeedChecker` | A replacement of extra time that overlapped another part of its leg could count from its reservation instead of its segment. | [The product was wrong](../bugs/feed/feed-overlapping-parts.md), and the tolerance is gone. |
| `FederationModel` | The arrival of a `REFUSED` counted as progress toward the deadline, for every attempt. | Only for an inherited attempt, which has no deadline. |
| `test_booking` | No case read a qualified ID beside a silent origin. | `test_an_origin_that_is_down_stops_only_its_own_feeds` does. |

Running the deleted `laggingNeighbourGetsTheRecoveredDeposits` on the new code showed a bug. A second restore from the same backup took back the deposits that `--abandon-deposits` had given up,
and one displaced a reservation that had been confirmed since. `WitnessTest.abandonedDepositStaysAbandonedAfterAFurtherRestore` covers the fix. The remainder was [witness-9](../bugs/recovery/witness-9-abandoned-deposits-return.md).

## Following a decided change of the design

These accept a history that the tests of `4c695a28` rejected, because the product now promises something else. The old assertion would fail on a correct product.

| Check | What it accepts now | The decision |
| --- | --- | --- |
| `DeadCarrierChecker` | A restarted origin keeps an undecided attempt while a dead neighbour is one of fewer than three witnesses. Two cases of `RestartEvidenceTest` pin a live witness to avoid that. | It narrows promise 3, as the guarantees say. [recovery-26](../bugs/recovery/recovery-26-waiting-origin-commits.md) proves that the hold must wait. |
| `RecoveryChecker` | An answer may be lost if the origin had no session with a witness. Before, any neighbour counted. | Only [witnesses](../decisions/witnesses.md) get deposits. |
| `WitnessTest.answerWaitsForAWriteQuorumUntilItsTimeout` | A call is answered without its deposit after 2 s beside silent witnesses. `answerWaitsForOneConnectedNeighbour` required 503. | Without a current quorum, a domain answers from its own majority. The guarantees state that limit. |
| `WriteOffLedgerChecker`, `WriteOffTest`, `test_money`, the audit | The two sides of a dead carrier may differ on a release that has crossed it. The audit accepts any credit up to the charge for a presumed hop behind an omitted domain, and a partial credit of a 410 there. | [Presumed credits](../decisions/presumed-credits.md). After the return, all ledgers must now agree. |
| `DomainModel` | A credited record may change by an upstream presumption. | The same. The earlier figures must remain in it. |
| The audit's `ReplacedLoads` | The holds of a revision count once with all that it replaces or releases. | That is the fix of feed-42. |
| `test_booking` | `release` of a plain ID, and `--label`, succeed beside a silent carrier. | [Silent origins](../decisions/silent-origins.md) |

Two changes move tests, and loosen no assertion:

| Check | Change | Reason |
| --- | --- | --- |
| `scripts/test-quick` | 20 seeds of two random tests, and no `OutageBudgetTest` | Its limit of 2 minutes. The stage `simulation` runs them whole. |
| New seeds, `known-bugs/` | They are outside the gate, and jqwik has a fixed seed. So the gate no longer tries 8 new seeds of each random test with each commit. | They failed commits by chance. `scripts/explore-seeds` and `scripts/check-known-bugs` run them. |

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

## The changes after `7f58df24`

Another model, which wrote none of them, read the changes of the existing tests up to `50016c18`. It made the corrections itself, and nobody else has read those.

### Too lenient, and corrected

| Check | It accepted | Now |
| --- | --- | --- |
| `DeadCarrierChecker` | It left what a recent reroute had replaced to the next check, which follows the write-off and 160 s more. A reroute that was dated by a fast clock stayed recent. | That release has 1 s of its own. |
| `RecoveryChecker` | A group without its local member, if a sibling was committed without a witness. The origin need not have lost any data, and the witnesses could have caught up long before. | The origin must lose all disks, and must not have had current witnesses after 5 s of a session before that. |
| `ReachabilityModel` | Once a `RELEASE` had been repeated, its path counted as silent even after the answer. | Only until the answer |
| `FeedIntentModelTest` | It compared only undelivered time, and merged the product's segments first, which hid overlapping and split ones. | It compares the whole list. The product passes. |
| `LinkRuleTest` | Every case repeated its call without a limit, where it had required the answer within 100 ms. | Only the case of the `timeout` repeats. |
| `SlowLinkTest` | It counted the terms of the first leader, which may not have heard of an election. | The highest term of any running member |

`CheckerExemptionTest` and `ReachabilityModelTest` have histories that the first three must accept, and histories that they must reject and did not. None of the corrections showed a bug of the product.

### The old check was wrong

| Check | Verdict |
| --- | --- |
| The first three above | Each [required more than the guarantees](../bugs/tests/checks-that-new-seeds-refuted.md). They still accept those histories, which the checkers of `4c695a28` rejected. |
| `WriteOffLedgerChecker` | Promise 4 lets a ledger beyond the dead carrier differ while it is away. The exemption needs a credit from before the write-off. Each live border must still agree, and all ledgers after the return. |
| `PriceChecker` | It is still an equality. It takes the time of the hold exactly where the arrival is over 60 s ahead of both clocks. |
| `ReroutePrices` | It excuses a late reroute only if it was unaffordable before. It uses the product's `Billing`, which `MoneyModelTest` checks. |
| `FeedChecker` | Each branch is an equality. It requires the request's interval where the reservation carries no other time, and an unchanged interval otherwise. |

### As strict, or stricter

| Tests | Verdict |
| --- | --- |
| `FeedIntentModelTest` | It has more kinds of calls, models the backup, and requires the booked time to equal the intent. Every history of the former test can still occur. |
| `ConsoleFiguresIT` | The origin now refuses the stale terms, so the second purchase has the next ID. Nothing may be booked before it. |
| `LoadRun`, `LoadClientTest` | Processors of up to 100 ms instead of 40; one more status that is repeated. The load's report counts a 408 under none of its retries. |
| `SimulatedNetwork` | It adds slow start and delayed acknowledgements. Links without a round trip or a limit are as before. |
| `SimulatedNode` | Only the next page of a job takes 1 ms. Timers still take no time, and a job that never ends leaves its call unanswered. `BoundedTurnTest` is new. |
| `AdmissionTest`, `CreditTest`, the mutation `release-without-its-wait` | They follow the stated wait of a release. The bound of 660 s is tested from both sides, and the delayed commits wait 700 s to exceed it. |
| `WitnessTest`, `WitnessRestartTest`, `DepositTest`, `DepositContentTest`, `RestoreDifferentialTest`, `ExpectedPathTest`, `DistributionIT`, `TlsSocketTest` | They have more cases, and every former assertion. |
| The three deleted scripts of `known-bugs/` | Each showed a bug, and guarded no promise. `BoundedTurnTest`, `SlowLinkTest` and `LinkRuleTest` succeed them. These are simulations: no test of the gate throttles a real link or a real leader. |
| The 12 jobs that the image stages omit | Their nodes get a flag for faults, which selects JVMs, as it did in `4c695a28`, or they restart as JVMs. No test opens stored data of an earlier release on the image, then or now. |
| `PacerTest`, `DeadlineTest` | They follow the shorter budget of a request, with the same precision. |
| `model/origin.pml` | The leader may confirm before its decision is durable, and the answer waits instead. Every former behaviour remains, and no assertion has changed. |
| The mutation `witness-inherited-abort-without-tombstone` | **Weaker.** Since witness-15 its former test passes without the tombstone, with all of its assertions. The new one asserts only that the tombstone exists, and shows no promise that fails without it. |
| `HistoryStateMachine` pads with random bytes | As strict. The simulated replication therefore has no compressed entry; only nodes under load have those in a failover. |

## From `b0a82a45` to the release

Another model reviewer that wrote none of the changes read every change of an existing test, checker and benchmark script, and the new tests that use real threads or processes. Of the new simulations it read a part.
No mutation, Spin model, audit rule, fault scenario or CI stage has changed.

### They accept more

| Check | What it accepts now | Verdict |
| --- | --- | --- |
| `RandomWorkload.checkRetryIsFinal` | A request that was never recorded may be pending for one call. | **Weaker**, after seed 3629 failed. The manual allows a 202 after 5 s. A recorded request must still be final at once, and an error still fails. |
| `ReachabilityModel` | The second of silence that excuses a pending release also counts from the first `RELEASE`. | **Weaker**, after [seed 1159](../decisions/waiting-releases.md#two-random-seeds) failed. The manual lets the old reservation stay `releasing` on an unreachable path, and the exemption still needs an injected fault there. |
| `CreditTest.revisionThatIsContinuedAfterTheEndOfAPartAddsNoCostForIt` | A cost of 4 micros after 10 s and 100 s of downtime, where it required 0. | It follows a change of the product: the revision keeps its time for 4 minutes. New cases require the same cost without downtime, and 0 after 250 s. |
| `test_upgrade` | The directory may have a site that its owner had recorded and this domain had not. | Justified, since descriptors spread. Every recorded site must remain, and any other new one fails. It does not require the site to arrive. |
| `acceptance/gateway.py` | Gateways start with `--warm-up=0`. | No assertion is gone, but no test of the gate starts the default of 10 s. `test_warm_up_books_nothing` runs the same code for up to 5 s. |
| `RevisionTermsTest`, feed-63 | The same assertion, no longer named an expected failure. | The behaviour is unchanged. It was [declared intended](open-leads.md#real) and documented, not fixed. |

### As strict, or stricter

| Tests | Verdict |
| --- | --- |
| `SlowPathTest` | A helper has moved unchanged, and two tests are new. |
| `CarrierIT` | It reads the authenticated metrics, and waits up to 2 minutes for the first scan of feeds. Every metric of an alert must still exist. |
| `bench-overload` | Stricter. The best of four closed loops raises both the load and the base of its 80%. |
| `bench-kickoff`, `bench-sites`, `bench-whistle` | The same criteria. Only the new `KILL_LEADERS=1` allows elections, and requires exactly three. |
| `DomainModel`, `CheckedClient`, `LinkRuleTest`, `OldDiskTest`, `rolling_upgrade`, `RouteMemoryTest`, `ListingTest` | Stricter. They check descriptors' rows, the count of attempts, the advice, a route by price, and more cases. |
| `SignalNetwork`, `SimulatedGroup`, `SimulatedNetwork`, `RandomRollbackTest` | Equal for the former workloads. The protocol's checkers do not see the new queries of traces, as they do not see markers. |
| `known-bugs/core/backup_secret_survives_rotation.py` | Fixed. `test_secret_rotation` succeeds it. |

### New tests

`Http2Test.shedsBacklogOfTheStateThreadExceptReleases` required a 429 for the last of ten calls, which gets 200 if it begins a time slice. In 200 runs on a loaded machine a slice began
in the middle three times, though never at the last call. It now reads all ten statuses, and passed each run.

`test_members`, `test_metrics`, `test_traces`, `test_secret_rotation` and the gateway's `RoutingTest` passed twice on JVM nodes, on 32 cores with a load average of 38 to 51.
