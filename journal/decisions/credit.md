# Credit instead of delay-based windows

## Problem

The windows of flow-control.md took every delay for queueing. A stolen core or a slow sync closed them while the machine idled, and a peak ended in a long tail
at a fraction of the capacity. Credit replaced them for a while, and lost: `da63265` restored the windows. docs/carrier/overload.md at `bcadaba` describes credit.

| Design | Commit |
| --- | --- |
| Windows, last version | `ce68019`; `bd9753d` differs from it only in having the first credit |
| First credit: the log's backlog only, at least 64 holds or 100 ms of work | `255e582` |
| **Final credit**: at least 384 holds or 150 ms, a limit on undecided holds, and a shorter `Retry-After` | `cb98a0b` |

## First comparison

The preset `jelvane` as native images on a 32-core virtual machine that ran nothing else, alternating, one run of each. The host withheld up to 1.8 cores. *Time* is the time until
every request was answered, over what the capacity of that run allows.

| Load | Windows | First credit |
| --- | --- | --- |
| Closed-loop capacity in the three runs, setups/s | 14,072; 19,280; 21,171 | 18,782; 20,932; 17,505 |
| `bench-overload 3 8`: time; second customer's p99; elections | 1.99; 1,187 ms; 0 | 1.86; 4,571 ms; **115** |
| `bench-overload 10 1`: the same | 3.67; 3,019 ms; 1 | 2.36; 6,164 ms; 0 |
| `frozen-cores`: p99 before, and while frozen | 81, 184 ms | 43, 161 ms |

Neither refused a request. The first credit was unusable under a peak, for the first reason below.

## Wrong guesses

- **The log's backlog shows a saturated state thread.** It does only for the signals that have been read. The rest wait in the sockets, and a fixed credit of 512
  for each origin and destination let seconds of work in before the first report arrived. That explanation is inferred from the second customer's latency. With a limit on undecided holds,
  which an origin applies to itself without any report, all origins together had 1,000 to 2,800 during a peak.
- **A target of 100 ms of work is no measure of delay.** Backlog over rate *is* the time of a replication round. On a busy machine the hub's rounds took 100 ms at any load, so its
  backlog stayed at its target while both fell to about 170, and the federation confirmed 1,200/s. Only the floor, a count, is immune to that. It rose from 64 to 384.
  The price is a second customer's latency behind a slow hub.
- **The drain rate of the last check will do.** An entry that took seven checks made the target seven times too large. The sample now reaches back to the previous completed entry.
- **Congestion can end when the backlog is under its target.** Credit keeps it there, so the reports lapsed and the origins sent their whole fixed credit. In `CreditTest` that
  cost 20% of the goodput. Reports now last until the senders use less than half.
- **`Retry-After` can follow the last second's rate.** In the windows' burst the federation confirmed about 370/s for 21 s, which fits origins that had spaced their retries by
  the floor of 100 answers/s. It now uses the best recent rate, at least 500/s, and at most 10 s.

## Probes

Probes add no backlog, so credit cannot pace them, and their delay-based window went with the others. A fixed limit for each destination replaced it.
`ContentionTest`'s model, mean of five seeds, last answer in ms:

| Open probes | Ring, 0.5 ms a hop | Routed ring, 10 ms a hop | Ring, 5 ms a signal | Its `timeout` refusals, of 2,000 |
| --- | --- | --- | --- | --- |
| 2 | 219 | 1,005 | 5,343 | 0 |
| 4 | 168 | 685 | 5,778 | 0 |
| **8** | 144 | 536 | 8,113 | 0 |
| 16 | 146 | 494 | 14,187 | 245 |

## Other choices

- A report is a `BorderMessage`, which `afa51d9` ignores. It would log each signal of an unknown type as rejected.
- Credit is keyed by the domains that lead to the congested one. A key of the neighbour alone would let a hub two hops away block every route through that neighbour.
- `frozen-cores` stops processes. We did not use a real-time thread that occupies a core, because the guest's scheduler can move the nodes off that core, and cannot when the host takes it.

## Second comparison

`scripts/bench-overload 3 6` with a capacity run of 80,000 setups, on `90d6386` and on the same commit with the windows of `ce68019`. Both had the new `Retry-After`. The runs alternated on
a machine whose load average was 45 to 80 before each. Nothing was refused.

| | Windows | Final credit |
| --- | --- | --- |
| Capacity, setups/s | **16,898; 18,644** | 11,243; 11,304 |
| Time over what that capacity allows | 1.38; 1.39 | 1.47; 1.78 |
| Nodes' cores during the peak | 14; 18 | 9; 12 |
| Second customer's p99, ms | 1,976; 1,262 | 2,648; 3,043 |
| Elections | 1; 0 | 0; 0 |

**The windows won.** The first credit had matched their capacity, so the limit on undecided holds is the likely cause: it follows the measured rate, and so takes delay for
congestion after all. That was not confirmed, and neither design ran this comparison on a quiet machine. Neither reaches the goals of 1.15 and 250 ms.
