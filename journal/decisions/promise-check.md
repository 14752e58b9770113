# T21: the promise check of CI

`acceptance.test_mixed_faults` runs the existing workloads together with clients that revise and release feeds. `feed_promises.py` derives each feed's values from the clients' calls alone.
The first run found [feed-45](../bugs/feed/feed-45-price-refusal-beside-dead-carrier.md).

The other failures of the first runs were gaps in the checkers:

| Failure | Cause | Change |
| --- | --- | --- |
| Holds and allocations above a link's capacity | A revision's primary took the link of the backup that it replaced too. No document names a revision's members. | `collect_changes` groups them by feed and second. |
| The same, just before the restore | The restore had lost the undecided replacement of a sampled hold, so the checker did not know whose load it shared. | `may_be_lost` leaves such holds to the check of the reported peaks. |
| A reroute's decision was missing after the restore | It separated two legs, so no outage gave the time of its request. | It counts from the feed's first request. |
| An outage that no operator had declared | It hit a request with 410, whose document has no path and whose only event is `terminated`. | The outage's own link counts as its path. |
| Labels that were neither requested nor inherited | A revision replaces the labels of booked reservations. | `check_feed_values` checks them from that revision on. |
| An outage without its `impaired` event, and the reverse | The restored origin had lost the event of a reservation that was already released, or an outage that was withdrawn before its start. | `may_have_lost_outage` |

These exemptions apply only to a record with a restore or a write-off. Each follows from `docs/carrier/recovery.md` or a known issue.

- A restored domain need not list the decisions without a charge from the lost time, nor know a request that was still pending then. Its events may jump and repeat once.
- A reroute may stay refused as `unreachable`, since a route crosses the dead carrier.
- dead-19: a domain beyond the dead carrier may have credited a release that was sent before the death as an ordinary one.

**Not covered.** All reservations lie in the future, under default refund terms. The dead carrier is no origin, and no operator calls it.

## The tests of each promise

| Promise | Directed tests | [Fault scenarios](../../docs/internals/testing.md#fault-scenarios) |
| --- | --- | --- |
| 1 | `CalendarTest`, `ContentionTest` | `last-capacity` |
| 2 | `SafetyRuleTest`, `LostDiskTest` | `kill-all`, `*-disk*` |
| 3 | `SafetyRuleTest` | `leaked-holds`, `neighbour-*`, `transit-down` |
| 4, 5 | `SafetyRuleTest`, `RecoveryRuleTest` | `charge-drift`, `deposed-leader` |
