# Recovery from the neighbours

## Problem

At `92ab653` a restored domain forgot what it had confirmed after the backup: 32 Gbps were confirmed on a 20 Gbps link, and a
retry at a restored origin was charged twice downstream. A rollback of all disks was not noticed at all. `docs/carrier/recovery.md`
describes the result (c9b659b, 8f90713, d69a4d6).

## Options that were reasoned about, not built

| Option | Why not |
| --- | --- |
| Use only the MAC that upstream already stores | An origin has no upstream, and downstream, which is paid, could invent debts. |
| Recompute prices from the terms | The terms of the lost period are lost too. So the receipt holds the offer, encrypted, because downstream must not see it. |
| Give a receipt only to the next domain | Two neighbours that are both restored lose it. All receipts now travel to the end of the path. |
| Index segments by a per-border counter | It adds a row to every commit. A full scan costs the setup path nothing, and covers releases and old data. |
| A signed counter as the witness | A domain that serves on after a rollback catches up with the counter. "You signed this attempt and do not know it" stays true. |
| Place the neighbours' unresolved holds again | Holds that the lost state had refused would take the room of real commits. The domain waits for them to end instead. |
| Skip the wait in a process that has run without interruption | A stale follower that never restarted can win with the vote of a rolled-back node. |

## What the random simulation found

`RandomRollbackTest` restores or rolls back one domain at a time under load, leader crashes and signal loss.

| Finding | Failing seeds | Change |
| --- | --- | --- |
| A lost release was only a suspicion, checked after 5 s, against one witness for both directions. | 8 of 1,000 | The origin's `RELEASE` and every `RELEASED` follow a committed record, so their receipts are proof. |
| An origin with no evidence presumed an abort, but the second domain had lost its commit and the third had it. | 1 of 5,000 | Every origin traces first. |
| An origin freed its link, sold it again and lost both, and the `RELEASE` had never arrived. | About 6 of 5,000 | Nobody knows of that release. The customer's repeated `DELETE` now passes during a conflict, and the workload repeats it. |
| I assumed that the latest record of a border covers all earlier ones. Repeated signals overtake. | 5 of 20,000 | Four witnesses of each kind: 0 of 20,000. This is a likelihood, not a proof. |
| A snapshot inside a release, with nothing else lost, shows `releasing` again for one round trip. | 5 of 20,000 | 2 of 20,000 remain (seeds 6333 and 11682). No signature proves that loss, and no ledger differs. |

`chaos restored-origin` found that recovered releases read `releasing` until they had been sent again. My checker had allowed
that. They are now recovered as released, and the checker is strict.

## Cost

On 32 shared vCPUs under other load. From `SIGKILL` of a three-node origin's leader to the next 201, four runs each:

| | `92ab653` | With witnesses |
| --- | --- | --- |
| All neighbours up | 0.06 to 0.08 s | 0.07 to 0.08 s |
| Another neighbour down | 0.06 to 0.09 s | 0.35 to 0.37 s |

A node that has just started waits 2 s instead of 300 ms for a neighbour that is down. Transit does not wait.

A restored origin recovered 10,000 reservations in 1.1 s from its election (one run). The scan reads the neighbour's whole
history, so it grows with that, not with the loss. Larger histories were not measured.

The CPU time of one setup across five domains in `LocalFederation` (ten brokers, no I/O; best of 12 rounds of 5,000, three
alternating runs) was 126, 106 and 95 µs before, and 112, 121 and 131 µs after. The ranges overlap; the medians differ by 15 µs,
or 1.5 µs a broker. The larger signals and rows were not measured.

## The depth of a recovery

Suppose that the neighbours A and B are both restored. Each domain reports a *depth*, the number of hops from which it has everything. That is one more than the least depth among its neighbours, and a domain that lacks nothing
reports 64, the longest possible path. A scans B again whenever B has recovered more, and is finished when B reports 64.
B also returns the records that it cannot apply yet, so a conflict in B hides nothing from A. Calls about such a reservation get 503 until B has applied it.

## Inquiries and commits during a scan

An origin that knows of no loss also asks the later domains before it aborts an unknown hold, during the first 3 s of a
neighbour's inquiries, since the only evidence of a rollback may lie beyond that neighbour.

A restored transit domain does not wait for its scan to forward a `COMMIT`. It asks its upstream neighbour for that one record.
Before it commits a replacement whose hold is in its backup, it asks both neighbours of the replaced reservation for that record, which may show an earlier release.
