# Review of the tests that changed since adc90eb

A model reviewer that wrote none of them compared each modified or deleted line of a test or checker with the promises.

## Looser, and tightened

| Check | It had lost | Now |
| --- | --- | --- |
| `RacingDisruptionUpgradeTest` | Setup fees, so any fee credit of a raced reservation would have passed | It has the fees of `adc90eb`, and accepts either amount only after a race. Unlike there, an outage that the origin does not list also counts as one (money-5). |
| `test_requests`, cancelled streams | 4 instead of 100 cancelled setups reached their deadline | 100 are sent. Each must end, or have been shed. |
| `test_generated_clients` | No client was generated from the unchanged document | One class uses that document, and one omits two fields |
| `SkewedSnapshotTest` | Entries had 100 s instead of 10 s to commit | 10 s |
| `RouteSearchTest` | The rule `size(links) < 1` | It runs with both rules |
| `RequestChecker` | It left the end of a replacement of extra time to `FeedChecker`, which sees only its arrival | `Outcomes` requires that this end never changes |
| `RecoveryChecker` | It forgot a confirmation across a border if that also had a deposit and the origin had no session, or one of under 50 ms | It requires that confirmation again, apart from its earlier refusals |

## Still looser

| Check | Difference |
| --- | --- |
| `RacingDisruptionUpgradeTest` | One case upgrades the remaining carriers before its last checks, from both releases, although only `afa51d9` is known to need that. `RollingUpgradeTest` ends with mixed releases, but withdraws no outage. |
| `Http1Test.replacesIdleConnectionAtLimit` | Its idle connection has sent one request, so no test here replaces a TLS connection that has sent none |
| `.ci/run` | The fault scenarios run two at a time instead of three, and without other tests beside them. Their limits are unchanged. They failed under the earlier load (replica-8, replica-9). |

## Changed by a fix or a decision

| Checks | Reason |
| --- | --- |
| `DataLossTest`, `DeadCarrierChecker.resumeNeighbours`, the deleted `RollbackTest.servesWhileNeighbourIsDown` | After a full restart a domain waits for every neighbour |
| `SafetyRuleTest`, the mutation `rule8-early-confirmation` | A 201 waits for its completion record. A new test and mutation check that. |
| The repeated `refused` events in `DataLossTest` and `test_data_loss`; `disableDeposits` in three cases | Deposits. `DepositTest` has those cases with deposits. |
| `DomainModel` and `check_outages` about sales during an outage; `test_disruptions`; the deleted case of `FeedRoutingTest` | An outage refuses only added load. `OutageReplacementTest` has the opposite of that case. |
| `check_reroute_costs` | The old check contradicted the limit of all reroutes together |
| `DisruptionChecker`: `impaired` after `replaced`; `DomainModel.keepsAmounts` | A release can bring an outage, which must be reported |
| `FeedChecker.isStalledChange`, `DomainModel.concurrentRequestIds` | A dead carrier must not delay a reroute |
| `FeedChecker`: health, and the extension of an ended feed | Two diverse backups protect; a termination does not shorten a feed |
| `FederationModel.isHonest` and `RELEASED` | The exemptions need an impersonated or written-off domain on the path |
| `CreditTest`: `billing_time` of a delayed commit | A domain replaces a release time that is over 60 s old. The amounts are now checked too. The fix has caused money-29. |
| `MoneyModel` | After a carrier has lowered its setup fee, a replacement charges and credits the lower one. The move still costs nothing, but the credit is not literally the old fee. |
| `BookingScenarios` | The console promises the quoted price, not the route, and rejects a change of a feed that has changed meanwhile |
| `test_booking`: `statement` exits with 2 while a carrier without sites is silent | No origin of a statement is dropped in silence |
| `CheckedFederation`, `TimeoutChecker` | Each hold has 10 s of its own, so one that begins after the heal may end later than before. Signals may now be late without a bound, and no seed gets 20 s for a hold. |
| `DisruptionTest`, `DeadCarrierTest` | A write-off needs an absence of 2 s (dead-5) |
| `StrictRequestTest`, `RocksStoreTest`, `StoreLayoutTest`, `RowCacheTest` | guard-5, replica-6, format version 4, the larger cache |

## As strict or stricter

`StatementPeriodIT`, `LargeFeedTest`, `PriceChecker`, `RecoveryChecker`, `OpenApiContract`, `test_leaving`, `test_dead_carrier`, `FeedRestoreTest`, `ExtensionTest` and the remaining files.
The new exemptions in `promises.py`, `disruption_promises.py`, `change_promises.py` and `DisruptionChecker` need a restore, a write-off or a recorded call about a feed. Of the earlier tests that they check, only
`WriteOffTest` has one, and it now asserts the absence of charges itself.

## Exemptions in new checks

The checks that `DeadCarrierChecker` has gained ran only for the first 100 seeds. At least 14 of the next 600 failed them: 7 kept a hold for over 10 s, and in 7 a correct refusal took 5.0 to 6.4 s.
They now run for every seed. The hold of seed 216 is dead-22.

Two exemptions are wider than their reasons. Beside a dead carrier, `RandomWorkload` gives a new request 13 calls without checking its progress. `DeadCarrierChecker` compares the ledgers of no confirmed reservation that has
ended by then, although only one that ended before the carrier stopped needs that.

## Changes after bd7e28f1

Another model reviewer that wrote none of them read each modified or deleted line. No limit, seed or workload was lowered, and nothing had to be restored.

| Check | Result |
| --- | --- |
| `DomainModel`: the origin's own refusal of a route restarts the deadline | More lenient, but the documented rule: a refused route is progress, also in the docs of `adc90eb` |
| `FeedChecker.findExtraEndS` | It expects another end where a later extension has taken time over, and still requires exactly that end |
| `test_booking`: `statement` after a write-off | Exit code 2 instead of 0 (cli-30). It also requires the dead carrier's name and the `TOTAL`. |
| `LargeReadTest` | The same calls on a cluster of its own. On the shared one it failed in its setup with 422, because both tests use the same request IDs; the reviewer repeated that. |
| `DeadCarrierChecker`, `ReachabilityModel`, `FeedChecker.isStalledChange`, `CheckedFederation` | Stricter: dead-22 has no exemption, two others need an injected fault or an earlier leader, and idle passes must store nothing. The random draws keep their order. |
| `WriteOffTest` | An expected failure became the regression test of dead-22 |
| `mutations.toml`, `acceptance/api.py` | The same two mutations on changed lines; an optional argument that the project's fixtures still pass |
| `.ci/run` | Four acceptance clusters at a time instead of three, with the same limits |
| `DepositTest.releaseThatHasCrossedAWrittenOffCarrierKeepsItsCreditAfterARestore` | Its setup moved to a shared method, which drops `RELEASED` from every later domain instead of only the last. Its three assertions are unchanged. |
| The remaining files, up to `cdc0e3f0` | Only added cases and assertions. The scripts of cli-66, feed-46, recovery-42 and recovery-43 were replaced by regression tests. |
