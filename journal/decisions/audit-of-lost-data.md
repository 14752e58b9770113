# Finding overbooking after a domain has lost data

## Problem

`audit` printed "no link is overbooked" for a link that was sold twice. It summed the owner's allocations, and the owner
had lost the first sale.

## Options

| Source of the load | Misses |
| --- | --- |
| The owner's allocations | Everything that the owner has lost |
| Also the origins' documents | A loss at the origin, which often owns the first link |
| Also the client history | Everything, if there is no history |
| Also the other domains' allocations | Only a reservation that nobody remembers. Chosen, in `b42f2dd`. |

An allocation lists only its domain's own links. The charge names the payer, so it gives the border but not which of its
parallel links. Adding that link to the listing was rejected, because the audit should also work on older nodes. The
audit instead compares such load with the border's total capacity, which can miss an excess but cannot invent one.

A downstream allocation outlives its release for a moment, while the owner already sells the capacity again. So
allocations count only where they contradict their origin, and an excess counts only after a further read of the origins.

## Fault scenarios for lost data and wrong clocks

They ran on the small preset at 100 calls per second against the nodes of `92ab653`, with only the pruning interval made
configurable.

| Scenario | Result on `92ab653` |
| --- | --- |
| `rolled-back-disk-no-witness` | The two outdated nodes elected a leader. |
| `restored-transit` | 478 durability and 260 charge violations |
| `restored-origin` | 294 durability, 408 hold, 455 charge and 5 idempotence violations |
| `rolled-back-domain` | 494 durability and 268 charge violations |
| `rolled-back-single-node` | Holds remained after 90 s. |
| `domain-clocks-ahead` | A capacity of 1 Mbps was accepted under 890,500 Mbps. After the correction that load was gone, and 50 feeds were not confirmed in 90 s. |
| `origin-clocks-behind` | Feeds were confirmed with a start 21,600 s in the past. |

`restored-origin` also found a fault in the first recovery, `c9b659b`: two released reservations were answered as
`releasing` again. `8f90713` fixed it.
