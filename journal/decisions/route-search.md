# A complete route search

## Problem

`capacity`, `policy` and `price` promise that no route would have been admitted. At `92ab653` that was false in four ways:

- The origin gave up after 16 routes, and reported the sixteenth refusal.
- A total above `max_price_micros` excluded the most expensive transit domain, which the only affordable route may need.
- Any rule of a transit domain excluded that domain, although a rule may depend on the entry, the exit or the path. A rule of the
  first or last domain excluded a border, although it may depend on the whole path.
- `protectable` looked for a diverse pair in the directory, which has no capacities, rules or prices.

## Decision (`d7c6bc0`)

The origin keeps only what it can prove about a request, and searches exactly under it.

- A refusal carries a scope, derived from the variables that its rule references. A `capacity` refusal names up to 256 other full
  links of its domain. The origin ignores those that the domain does not own.
- An unknown price counts as 0, so the known prices give a lower bound for every route. A quote says whether each price is the
  domain's default, and names the neighbours with other rates. It reveals no further figure.
- The breadth-first draw of `Router` still comes first. Only if its route violates a refused transit, a refused route or the price
  bound does `ConstrainedSearch` run. Loop-free paths with forbidden turns are NP-hard, so it allows loops and tracks a domain
  only once the best walk has repeated it.
- A diverse pair is the shortest route with any backup, else the minimum-cost flow, else the result of a conflict-based search.
  The backup is quoted before the primary is held.
- After a price refusal or 8 other refusals, routes are quoted before they are held. If a quote refuses the last route, that
  route is held once, so that the decisions in the client's document are in the domains' ledgers.
- The limits are 100,000 steps for one search, 8,000,000 for a request, 4,096 refusals and the deadline. Each ends in `timeout`.

## Measurements

Simulation with 60 domains, 400 random links, 1 ms a hop and 2 ms a replication round; times are virtual. Each price row has 40
requests, each capacity row 59. A round is an attempt that left the origin or was held. Cells are `92ab653` -> `d7c6bc0`.

| Request | False refusals | Rounds, mean (max) | Time in ms, mean (max) | Decision records |
| --- | --- | --- | --- | --- |
| No link is full | 0 -> 0 | 1 (1) -> 1 (1) | 12 (17) -> 12 (17) | 2.9 -> 2.9 |
| 50% of the links are full | 0 -> 0 | 3.3 (13) -> 2.7 (10) | 19 (51) -> 18 (45) | 8.2 -> 7.0 |
| 80% of the links are full | 41 -> 0 | 13.7 (16) -> 25.0 (53) | 27 (41) -> 140 (347) | 24.4 -> 21.6 |
| Limit 0, 10% of the neighbours have own rates | 0 -> 0 | 12.7 (16) -> 1 (1) | 112 (151) -> 8 (11) | 52.6 -> 4.0 |
| Limit at the cheapest route, no own rates | 9 -> 0 | 7.7 (16) -> 8.0 (23) | 70 (157) -> 60 (168) | 30.3 -> 5.9 |
| The same, 10% own rates | 18 -> 0 | 9.1 (16) -> 10.5 (25) | 81 (155) -> 83 (218) | 36.2 -> 6.7 |
| The same, all have own rates | 24 -> 0 | 9.5 (16) -> 22.9 (114) | 86 (153) -> 187 (1,080) | 38.9 -> 6.9 |
| Limit 1 below the cheapest route, no own rates | 0 -> 0 | 13.6 (16) -> 15.8 (30) | 121 (151) -> 118 (258) | 56.7 -> 9.5 |
| The same, 10% own rates | 0 -> 0 | 12.4 (16) -> 22.0 (34) | 109 (151) -> 192 (328) | 51.1 -> 11.4 |
| The same, all have own rates | 0 -> 0 | 13.8 (16) -> 82.2 (168) | 124 (155) -> 856 (1,918) | 58.2 -> 13.7 |

On 40 empty backbones of 32 domains and 48 links, 12% of them too narrow, 820 of 827 feasible pairs got their backup before, and
all 827 do now. `RouteSearchTest` agreed with the exhaustive search on 2,000 seeds; 300 run by default. The parts of the change
were not measured separately.

## Options that were not built

- **A higher route limit.** It leaves the wrong exclusions, and every round costs a record in each domain.
- **Depth-first enumeration with distance bounds.** If a cut domain admits only walks that visit it twice, the bounds stay
  feasible while exponentially many prefixes are tried. `provesThatEveryTransitOfACutDomainIsRefused` is that case.
- **Each domain's lowest price in the quote.** It needs one tariff evaluation for each neighbour, and one discount makes it weak.
- **Parallel quotes.** They would shorten the last row, which at long round trips ends in `timeout`.

## What failed, and what is left

- The first version removed the scope and the other full links from the final refusal. The simulation requires the reported refusal
  to equal the recorded one, so they are removed only from `earlier_refusals`.
- A rule that references `domains` or `links` excludes one route at a time. A last domain that refuses all routes with
  `size(domains) < 2` now takes 498 rounds and ends in `timeout` after 4 s, where it used to end in an unproven `policy` after
  97 ms. An analysis of the expression could prove such limits on the length. A transit domain with 16 such refusals is tried last.
- Signals are not signed end to end, so a transit domain can forge a refusal of a domain further downstream on that path. It
  affects only a request that the same domain could stall anyway.

## What each answer excludes

The origin excludes only the routes that an answer proves useless, which makes its [reasons](../../docs/reference/guarantees.md#reasons-of-refusals) exact.

| Answer | The next route avoids |
| --- | --- |
| A link is full | That link, and its owner's other full links. An extension leaves its leg's path only if the refusal has `link_out`, for an outage or maintenance. |
| A rule that does not depend on the route | That domain |
| A rule on `upstream` or `downstream`, or the [hold quota](../../docs/reference/configuration.md#a-domains-terms) | Entering the domain from that neighbour, leaving it toward that neighbour, or the combination |
| A rule on `domains` or `links` | Exactly that sequence of domains or links. A limit on their `size` also excludes every longer route through the domain. If the rule only compares link IDs with literals, the refusal also covers up to 256 parallel links that compare alike. |
| The total price is too high | Every route whose known prices exceed the limit |
| `UNREACHABLE`: a session has been down for 300 ms and two round trips, or a domain is [suspended](../../docs/carrier/recovery.md) | That border. If no other route remains, the origin tries it again until the deadline. |
