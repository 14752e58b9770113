# Second review of the checks, and the tests against 92ab653

## Checks in acceptance/

A model that wrote none of them compared the changes since `92ab653` with the promises. Commit `0986cd4` tightens five.

| Check | It would have missed |
| --- | --- |
| Confirmed load | Room that is sold while a replacement is in progress: neither reservation counted. Now their common load does. |
| `capacity` refusals | Any false refusal on a link that had an outage at any time of the test. Now the outage must overlap the call. |
| The same, in a group | A false refusal on an access link that a sibling does not use. On other links every sibling still counts, because its route is unknown. |
| Credits | A disruption that no operator declared, and the larger credit for a termination that followed the release. |
| Credits | A document whose credits differ from the ledgers. |

A group's pooled load in the sampled listings is as strict as the promise. So are the changed expectations of the lifecycle, routing, request and command tests.

## Tests of wrong answers, run against 92ab653

Each of these fails there, for the reason that it is about.

| Case | Test |
| --- | --- |
| An old disk votes | `test_old_disk_that_is_moved_back_does_not_vote`. Its twin that overwrites in place then found the cluster broken, and so was not seen to fail by itself. |
| A restore oversells or charges twice | `test_restore`, with the option `--wait` removed |
| An origin's clock is behind; a backdated release | `test_origin_that_is_behind`, once for each half |
| False refusals | `test_route_search`, all three topologies |
| An ended interval; two extensions | `test_money.IntervalTest` |
| Empty terms; an older descriptor | `test_terms_need_every_price`, `test_older_descriptor_is_rejected` |
| Several customers; overflow; revised sheets; `6²`; what a release leaves | `test_booking` |
| `DELETE` with a parameter; `allocations?link=` | Two new tests in `test_requests` (`7c40445`) |
| Generated clients | `test_generated_clients` |
| `audit` misses an overbooking | The new end of `test_audit_and_reconcile_detect_a_lost_charge` |
| Two importing followers | `StoreTransferTest`, copied into that release's simulation: one of its two cases |
| A later table format | `RocksStoreTest.tableFileOfALaterFormatIsNotReportedAsCorruption`, copied likewise |

Not repeated: clocks that are ahead (`audit-of-lost-data.md`) and the console (`console.md`). `ReconcilerTest.sumsAmountsBeyond64Bits` and `OldDiskTest` use
types that the release lacks.

## Seed sweeps

| Simulation | Seeds after the last fix | Commit |
| --- | --- | --- |
| Abstract backend | 14,000 new ones; the first 30,000 | `4deb85d`; `c5e0573` |
| Raft backend | 3,500 new ones; the first 2,500 | `f684328`; `9548d2f` |
| Replication faults, both methods | The first 7,000; the first 4,000 | `f684328`; `9548d2f` |
| Rollbacks | 8,000 new ones with groups; the first 4,000 of both methods | `4deb85d`; `9548d2f` |

None failed. Of 55,000 earlier new seeds of the abstract backend one did, 2012615: a call that waited for another extension got 202 with the document of
another request that had taken its ID. Groups had the same gap. `4deb85d` compares the parameters first.
