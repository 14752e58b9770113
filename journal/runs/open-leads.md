# Leads of earlier releases

Model testers saw these once or read them in the code. "Tried" means a throwaway scenario in the simulation. A verdict without a test or a trial rests on reading.

## Still open

| Area | Lead |
| --- | --- |
| Restores | A run of mixed calls with restores and rollbacks failed 22 checks, of which only a few were traced, to known losses. `RestoreDifferentialTest` now passes on such calls, but that run was not repeated. |
| Restores | The backfill and window of deposits have `WitnessWindowTest`, but no independent test. |
| Replicas | `ForkDetector` has had no independent test on real nodes. |
| Operations | The systemd unit has never run under systemd. |
| Holds | `chaos rolled-back-disk-worst-case` once kept holds for 13.5 s, with a clean audit, at a load average of 70 to 90 on 32 cores. That resembles [replica-8](../bugs/replica/replica-8-holds-on-starved-processors.md), but the cause was not traced. |
| Upgrades | The repair of a feed that `adc90eb` has migrated splits off a rebooking, which changes that feed's ID. |
| Upgrades | The restore of a backup from before an upgrade under load had four conflicts on one site, probably from releases within the domain that precede the first deposit. |
| Upgrades | After an upgrade, a new revision once gave the `DELETE` of an old, released extension a false 400. |
| Checks | `history_check.py` of the original reproductions reported a few violations of B2, S14, M13, F20 and D5 around rollbacks and write-offs, which were not traced. Several of its other rules are outdated. |
| Guards | A neighbour can add stored refusals [without a bound](../decisions/lying-neighbour.md). |
| Guards | When a leader at its connection limit evicts one idle forwarding connection, the follower closes its other idle ones, and may get no slot back. |
| Feeds | A fuzzer twice saw a `replaces` change the interval unexpectedly. `FeedIntentModelTest` now checks the interval after each call, but those two cases were not traced. |

## Real

| Lead | Result | Test |
| --- | --- | --- |
| A primary that is released and bought again loses its `path` | Kept as intended, and now in the manual. The customer has released the request that carried the `path`, perhaps because of that path, and the feed's document no longer shows one. `FeedEditor` keeps the constraints only after a termination. Keeping them here too was not tried: later backups may take that route, so a revision that `4c695a28` accepts would be refused (`test_backups_of_a_released_primary_move_and_stay_diverse`). | `RevisionTermsTest.customerWhoReleasesThePrimaryGivesUpItsFixedPath` |
| The kept `path` of a terminated primary is not shown | Fixed: the feed's document has it. | `test_feed_shows_the_fixed_path_of_its_terminated_primary` |
| An interrupted `token revoke` leaves the token in `cluster.json` | Fixed, also for `remove-site`. The repetition got 404 before it updated the file. It now updates it and still fails, since success would [hide a mistyped ID](../bugs/operator/operator-7-repeated-removal.md). | `test_repetition_of_an_interrupted_removal_updates_the_manifest` |
| Repeating a finished `retire-ca` advises `activate-ca` | Fixed: it says that no replacement is in progress. | `test_outdated_copy_of_the_directory_publishes_no_retired_authority` |
| Release all does not warn of a pending feed | Fixed: the label's panel and the question name the pending requests that the console has listed. | `FeedIndexTest.labelSummaryNamesPendingRequestsWithoutCountingThem`, without a browser |
| Repeat in a second tab races with the first tab's quote, which reports "Nothing was bought" | Fixed: after a failed quote the console looks for the group, and returns its outcome. A repetition that arrives after that lookup can still succeed. | `InterruptedPurchaseScenarios.confirmsAPurchaseThatAnotherTabHasRepeatedBeforeItsQuote` |
| An old copy of a carrier's directory publishes a retired CA; a single node's advice to delete the progress file does not work | [Fixed](outside-test-of-federation-and-season.md) | |
| No alert covers an isolated follower | Fixed: `BwbrokerNodeIsolated` | |
| Reads of a group without members bypass `LargeLoadQueue` | Fixed: `GroupHandler.answerStored` prefetches the changed feeds too. | |

## Fixed by other changes

| Lead | Test |
| --- | --- |
| A restore shifts a feed's `created_at`, and `changed_by` names an older change | `RestoreDifferentialTest` compares both. |
| A restore loses the kept `path` of a terminated primary | `DepositContentTest.feedKeepsTheFixedPathOfItsTerminatedPrimary` |
| A restore changes the refund of merged extra time | `DepositContentTest.feedListsTheReleasedReservationThatHasCarriedItsExtraTime`. The refunds themselves were tried, before and after two kinds of release. |
| `reroute_percent` on an `extends` overwrites the feed's | `FeedIntentTest.reroutePercentOfAnExtensionAppliesToItAlone` |
| With three legs on two routes, revisions get `no_route` | `FeedBackupTest.primaryMayShareTheRouteOfABackupThatFollowsAnother` |
| Releasing the running extra time of both legs clears `backup` | `FeedIntentTest.backupOutlastsTheReleaseOfBothLegsRunningExtraTime` |
| A feed that takes the time left behind keeps the new `mbps` | `FeedIntentTest.releaseOfAWiderMatchLeavesTheBandwidthOfTheExtraTime` |

## Not reproduced

| Lead | Trial |
| --- | --- |
| After a transit domain had written off both neighbours, the origin stated a lower credit than the downstream ledger | Every ledger equalled the origin's hop in 96 combinations of the transit domain, the orders of write-offs and returns, and the time of the outage. [Adjustments](../decisions/presumed-credits.md) probably removed it. `AdjustmentTest.bothNeighboursOfATransitDomainConvergeAfterAnOutage` keeps four such cases. |
| `GroupPlan.planRemainder` never splits a backup, so the retry of a partly committed revision may differ | Both parts were confirmed and charged once in 8 restores, with and without deposits, with either `COMMIT` lost. `DepositTest.retryOfAPartlyCommittedRevisionKeepsItsSplitBackup` keeps two. A part that all of its domains have lost was not tried. |
| A reroute that times out behind stalled holds stores a refusal in each pass | One reroute waited for all 120 s, and stored none. After a first refusal `Rerouter` only quotes. |

## Intended

| Lead | Why |
| --- | --- |
| One quote for a running feed was 5% above its cost | In 96 histories of up to 8 revisions of a running feed, one purchase differed from its quote's total by more than rounding and elapsed time. It took another route, whose rate had just doubled. A plain request "waits for no quote" ([protocol](../../docs/internals/protocol.md)); `expected_paths` and `max_total_micros` bind it. The 5% itself did not show, and credits were not compared. |
| A restore loses withdrawn outages of no length | "One that was withdrawn before the reservation's start may leave the list" ([disruptions](../../docs/carrier/disruptions.md)). |
| A reservation was `releasing` after its replacement's 201, at a load average of 100 | The answer waits for the releases "unless a carrier on an old path is unreachable or silent for a second" ([protocol](../../docs/internals/protocol.md)). |
| Large bodies with unknown tokens fill the buffer of callers that have not authenticated | They share 6 MiB, and "the largest connection of the token or address with the most is closed" ([limits](../../docs/reference/api.md#limits)). |
| 80 parallel readers of a large feed get that customer's `DELETE`s shed | A customer has 64 "waiting calls about feeds of over 128 reservations", and then gets 429 ([limits](../../docs/reference/api.md#limits)). |
| A neighbour that is imported after `resume` is scanned while the domain serves | Only `--force --abandon-deposits` leads there, and the reservation returns. |
| `reconcile` does not check whether a side is recovering | A statement proves only what each side has presented, and that is how a lost charge is found. |
