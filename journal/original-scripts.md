# The finders' scripts at `c5157bb`

All 235 cases of the original reproductions ran once, without `--control`. 224 passed. One more, for replica-1, passed after `iptables` had been installed. The other ten:

| Bug | Result | Reason | Covered by |
| --- | --- | --- | --- |
| dead-6, dead-8, recovery-2, recovery-3, upgrade-3 | Setup not reached | They restart a domain beside a dead neighbour, and it now waits for `carrier resume`. | The tests in each bug's file |
| operator-1 | Setup not reached | The restarted domain answers 503 to the import that closes its border (recovery-27). A copy with `carrier resume` before that import passed. | `RemovalTest`, `acceptance.test_removals` |
| recovery-6, console-10 | Setup not reached | They need the loss of a change within the origin, which a deposit now returns. | `DepositTest.feedWithAConflictIsUnavailable`, `StaleViewScenarios` |
| operator-3 | Setup not reached | It needs the differing ledgers of dead-12. | `acceptance.test_removals` |
| dead-13 | Fails | The allocations are freed, but it also expects credits while the origins are down. Since money-20 those wait for the origin or its write-off. | `WriteOffTest.evictedTerminationsReachTheNextCarrier` |

The reasons for dead-6, dead-8, recovery-2, recovery-3, upgrade-3 and operator-3 were predicted before the fixes, and were not traced in this run.
