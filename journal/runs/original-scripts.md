# The finders' scripts at `a9a817a7`

A model ran the 235 cases of the original reproductions three times, on a shared machine with a load average of about 50 to 100 on 32 cores. The table counts the cases that passed.

| Group | Cases | Plain, `442bd87c` | `--control`, `06b2f883` | Plain, `a9a817a7` |
| --- | --- | --- | --- | --- |
| dead | 23 | 20 | 20 | 20 |
| recovery | 27 | 24 | 26 | 24 |
| replica | 9 | 8 | 9 | 5 of the 5 that ran |
| cli | 32 | 32 | 32 | 32 |
| upgrade | 20 | 19 | 19 | 19 |
| console | 35 | 34 | 35 | 34 |
| money | 23 | 22 | 22 | 22 |
| feed | 23 | 23 | 23 | 23 |
| operator | 14 | 12 | 13 | 12 |
| stop | 21 | 21 | 21 | 21 |
| guard | 8 | 8 | 8 | 8 |
| All | 235 | 223 | 228 | 220 of 231 |

**Not run.** The three cases of replica-5 and the one of replica-6 on `a9a817a7`, `--control` on that commit, and anything on a later one.

## One incomplete fix

replica-3 showed in 3 of 8 runs on `442bd87c`, and `5166530f` [fixed the remainder](../bugs/replica/replica-3-minority-fork.md). On `06b2f883` its script passed 18 of 18 runs.
Three of them had the trigger of those failures: another leader in the reused term.

## Scripts that do not pass

These eleven failed in both plain runs. An asterisk marks those that also failed with `--control`. Only dead-13 exits with 1; the others do not reach their setup.
Each has a changed copy, which is not in the repository. Every copy passed plain on `a9a817a7`, and with `--control` on `442bd87c` or `06b2f883`.

| Bug and script | Reason | Change in the copy | Covered by |
| --- | --- | --- | --- |
| dead-6* `written_off_group_is_confirmed_later` | A domain that restarts beside a dead neighbour now waits. | Resumes it. | `WriteOffTest.restoreConfirmsNoGroupWithAnAbortedHold` |
| dead-8* `restored_request_never_ends` | The same. | Resumes it. | `WriteOffTest.restoredRequestEndsAtAWrittenOffHold` |
| upgrade-3* `upgrade_pending_reroute_drops_leg` | The same. | Resumes both such domains. | `acceptance.test_feed_upgrade`, in part |
| recovery-3 `k5_rollback_unnoticed` | The same, in its setup. | Resumes there, and accepts `awaiting_neighbour` after the rollback. | `acceptance.test_restart_evidence` |
| recovery-2 `gate_opens_on_recovering_neighbour` | It does not expect the state `awaiting_neighbour`. | Accepts that state. | `acceptance.test_restart_evidence` |
| operator-1 `link_removal_strands_hold` | The restarted domain does not accept the import that closes its border (recovery-27). | Resumes before the import. | `RemovalTest.importThatClosesABorderEndsItsHolds` |
| recovery-6* `deleted_feed_returns_after_conflict` | It needs the loss of a change within the origin, which a deposit now returns. | Loses a capacity increase instead, and resumes with `--force`. | `DepositTest.feedWithAConflictIsUnavailable`, in part |
| console-10 `lost_feed_stays_listed` | The same. | Books while the neighbour is down. | `StaleViewScenarios.showsASuspensionALostFeedAndARevokedToken` |
| operator-3* `reconcile_skips_former_neighbour` | It needs the differing ledgers of dead-12. | Expects exit code 2 for the closed border, and 0 without the removal. | `acceptance.test_removals` |
| dead-13* `termination_never_reaches_downstream` | The allocations are freed, but it also expects credits while the origins are down. Since money-20 those wait for the origin or its write-off. | Counts the credits after the origins' return. | `WriteOffTest.evictedTerminationsReachTheNextCarrier` |
| money-3* `replacement_credit_lost` | None of its four kills hit a `releasing` reservation. Unchanged, it passed 2 of 3 further runs on `442bd87c`. | Has eight longer rounds. With `--control`, its kills missed in 4 of 8 on `adc90eb`, and in 2 of 8 on `06b2f883`. | `CreditTest.replacementCreditSurvivesTheEarlierReleaseOfTheReplacement` |

These tests assert less than their scripts:

- upgrade-3: they have finished reroutes, and a pending replacement and extension, but no reroute that is pending at the upgrade.
- recovery-6: the test checks the 503 of the `DELETE`, but not that of a `GET` of a feed with only deferred records.
- dead-13: the test counts the credits of the next carrier, but not those of the terminating one.
