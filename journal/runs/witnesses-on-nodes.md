# Witnesses and restores on real processes

A model tester who had not written the design ran these on JVM nodes. Other work kept the 32 vCPUs at a load average of 90 to 160, so the times are upper bounds.
The loads came from outside the repository: a mixed load on 20 nodes whose record is checked promise by promise, a load of calls that need a deposit, and a comparison of every row before and after a restore.

## Loads

| Load | 7f58df24 | 2f05dbfe | 2dd68162 |
| --- | --- | --- | --- |
| Reproductions of witness-1 to -5 | 5 of 5 pass; 4 of 4 without their trigger | Not run | Not run |
| Deposits: losses of the origin, beside killed, paused and restored witnesses | 5 seeds, no difference | 5 seeds, no difference | 1 seed, no difference |
| Mixed: restores and rollbacks, up to two at once | 5 seeds clean, of which 2 had no loss | 5 seeds, 1 clean | 5 seeds, none clean |
| Comparison | 6 seeds, 1 clean | 4 seeds, 2 clean | 1 seed, clean |

The later mixed runs had more losses, mostly two at once. No run overbooked a calendar, charged twice, or lost an outcome that any domain still had.
A fifth comparison on 2f05dbfe stopped with an error, because it forces a resume without a witness and does not abandon the deposits. The loads were [repeated](#the-repetition) after the fixes that follow 2dd68162.

| Report of the mixed load | Seeds | Reading |
| --- | --- | --- |
| `freed` precedes the replacement's `allocated` | 9113, 9115, 9121 | [witness-12](../bugs/recovery/witness-12-freed-before-replacement.md), fixed. Both causes were inferred from the events, and reproduced in the simulation. |
| A healthy feed's last event is `impaired` | 9115, 9125 | [witness-13](../bugs/recovery/witness-13-stale-impaired-event.md), fixed |
| The same, for a feed that had ended impaired, and was extended after its origin's restore | 9123 | [witness-14](../bugs/recovery/witness-14-no-restored-event.md), fixed |
| `freed` comes first, or an outage omits a reservation, after a termination | 9112, 9114, 9115, 9125 | The origin could not be reached, so the carrier released by itself, as the manual allows. The times were read for three of these. |
| The sum of the `allocated` events exceeds a link within a recovery | 9114, 9124, 9125 | Released reservations are reported again after later ones. The manual promises an order only for a reservation and its replacement. Read for 9114 only. |
| No `revised` event | 9121, 9124 | The revision had no answer before the loss. The manual now names the event in that limit. |
| A page omits a request | 9113 | It was pending at the loss. |
| A revision changes nothing, an extension starts late, or a backup is not repaired | 9122, 9123 | The checker compared with a stale read, or took a revision with `"path": []` and only terms for a repair. |

| Difference in the comparison | Reading |
| --- | --- |
| Many rows, whenever the neighbours a and b are restored together | Every such feed had a reservation from a to b, whose only two domains had both lost it. That is a stated limit, and the script's retries then book it again. Other pairs show none. |
| One of those feeds was released, and read `scheduled` | Fixed: `DepositTest.releasedFeedStaysReleasedWithoutItsLastReservation` |
| The refund of a running feed falls, or differs by 1 micro | Time has passed. Seed 9202 shows the same with a restart instead of the restore. |

In the simulation, 800 new random histories found [witness-11](../bugs/recovery/witness-11-lost-batch-stalls-pipeline.md). 300 comparisons beside a late neighbour found nothing.

## The repetition

A second model tester ran new seeds, read every report, and corrected the checkers. Two spare neighbours gave the domains a witness to choose when one died.
A mixed run had 18,000 to 29,000 calls and 11 to 20 faults. From seed 9602 on, the comparison killed a witness before each loss, and waited for its replacement.

| Load | d679983f | With the fixes of witness-14 and -15 |
| --- | --- | --- |
| Mixed | 9501 to 9505: 4 clean. In 9502 a confirmed revision was refused: [witness-15](../bugs/recovery/witness-15-rollback-refuses-confirmed-group.md). | 9511 to 9515: all clean |
| Comparison, two losses each | 9601 to 9604: 3 clean. 9602 has the last row below. | 9611 to 9615: all clean |
| Reproductions of witness-1 to -5 | Not run | 5 of 5 pass; 4 of 4 without their trigger |

"Clean" is by the corrected checkers. Each correction has one condition. With them, the records of 9112 to 9125 and 9502 still show witness-12 to -15, and nothing else.

| The checker accepts | Only if | The manual's sentence |
| --- | --- | --- |
| `freed` before the replacement's `allocated`, or an outage that omits the reservation | This domain or an earlier one has terminated it, during a fault toward the origin | "this carrier and those downstream release by themselves" |
| `allocated` events that exceed a link | The domain is recovering, and the rest fits without the reservations that were already released | "reported again, in order for each reservation and its replacement" |
| No `revised` event | The loss preceded the answer, and the feed changed before the retry | "Its retry sets them, unless the feed has changed since" |
| A page that omits a request | It was only seen as pending, before the origin's loss | Only `confirmed` is durable; "its retry is a new request" |
| A revision that takes effect after a 400 | A later call with its ID has an outcome | "Nothing is recorded" |
| An extension that starts after the last booked part | A running part was released at that second | "Adds time at the end of that leg" |
| A refund that falls | The ID was replaced, its feed runs, and the fall is at most the price of the elapsed time, within 1 micro per hop | "the refund preview [applies] to its replacement" |
| A revision of terms with `"path": []` that repairs nothing | Always | New: "An empty list counts as omitted" |
| An outage that leaves `disruptions` | It ended before the reservation's start | New: such an outage "may leave the list" |

The last two sentences were added for these reports. Both describe what the code does on purpose, and neither case changes a charge or a credit.

## A hub with 167 neighbours

The hub has three nodes, and each neighbour one. The entries are the growth of `proposed_entries_total` until 4 s after the 409, in three runs on 2dd68162.

| Refusal | Entries of the hub, the path and the witnesses |
| --- | --- |
| The hub is the origin | 11, 11, 11 |
| The hub is a transit domain | 14, 8, 12 |

Other neighbours logged at most one entry each in such a window, 2 to 33 together, and 0 to 15 in windows without any call.

One witness was then killed, and was replaced within 15 s. After a `SIGKILL` of all the hub's nodes, the first 201 came 2.6, 2.8 and 2.9 s after the start of their processes.
On 7f58df24 five runs took 2.4 to 4.3 s.

## The cost of a recovery

`scripts/bench-recovery --restores 3` on 2f05dbfe, with clean audits:

| Lost feeds | Feeds before the backup | Recovery, s | Neighbour's CPU, s |
| --- | --- | --- | --- |
| 2,000 | 0 | 1.4, 1.8, 1.7 | 0.68, 0.44, 0.39 |
| 2,000 | 100,000 | 1.5, 1.6, 1.4 | 0.72, 0.47, 0.42 |
| 20,000 | 0 | 5.2, 5.4, 5.1 | 1.17, 0.84, 0.76 |

`DepositContentTest` keeps a protected feed that is extended and released below 2 KB. `MixedReleaseRestoreTest` and `test_diamond_upgrade`, which restore the backups and deposits of 4c695a28, passed on 2f05dbfe.
