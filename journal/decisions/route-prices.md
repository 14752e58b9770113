# Routes by price and delay

## Problem

An origin drew one of the shortest routes at random. In a model's trial as a broadcaster, 15 identical quotes gave 78, 102 and 198 USD, and a tournament cost 168,700 USD
instead of 120,800. A feed could not limit its delay. Each request also found the full links again: among 600 domains a refusal cost 37 setups.

Prices are private, a plain setup must not wait for a further round trip, and nothing that an origin remembers may cause a refusal.

## Learning prices

| Option | Verdict |
| --- | --- |
| Learn from votes, and count an unknown price as 0 | Customers would pay for the exploration. A domain that always refuses would stay unknown, and be tried by every setup. |
| Derive the rate from an offer | An offer for the evening says nothing about the night, and a small one rounds the rate. It remains the estimate for a domain on the previous release, and corrects a price when a vote differs. |
| Quote all rivals for every quote | It is exact, but multiplies the cost of each quote. |
| A new signal that floods prices | It would publish them, and stop at a domain on the previous release. |
| **A quote returns the fee and the daily rates behind its offer** | Chosen. The origin could get both from a few quotes, and offers with parts already carry the rates. No rate depends on the customer, and a customer sees only its own offers. |

- A quote, and a setup that optimizes price or delay, count an unknown or 50 s old price as 0. That is a lower bound, so the best route is the optimum once its own prices are known.
  The other candidates are quoted eight at a time.
- A plain setup counts an unknown price as the highest. Its confirmation registers its destination and excluded domains, at most 1,024 such choices. Their rivals are quoted at once, and every 30 s for an hour.
  Refreshing only on demand would let the first setup after an idle minute pay by old rates.
- These surveys cover all routes of the best length, and not only those that could win. Which one wins depends on the request's size, since a price has a fee and a rate.
- In the simulation, 20,000 setups on `jelvane` with cold origins caused 1,397 `QUOTE` signals, counted on each border.

## Full links

A remembered refusal only orders routes of equal length. It is proof only for a request that began before the refused attempt was sent, and needs at least as much: that request could have received
the same answer itself. Sharing the proof is not enough, because all requests then try the same cheapest route at the same time. So after two refusals a request waits for one search that is already running.

At first, every request used such a proof. A transit domain can forge a refusal of a later domain, with that domain's other full links, so it could refuse concurrent requests whose routes never reached it.
A proof now keeps the domains that relayed it. It counts only if each is an end of the link, has relayed a refusal of the request itself, or precedes a refusal on the route that the request has selected.
In the last case the request selects again without an attempt, at most 16 times in a row. With 40 full links behind 40 relays, 100 concurrent requests still need fewer than 7 attempts each.
Comparing only with the request's own attempts would be simpler, but would share nothing there.

That made a refusal among 300 sold-out domains [cost 27.8 setups instead of 2.95](../runs/season-and-routes.md#the-sold-out-search-later), because each relay cost each request a search.
`CrankbackReplay` now replays all attempts in one forward search. It tries the links into each domain in the order of their routes' costs, and a refusal counts if the attempts toward that domain have reached its relays.
So a relay can exclude a route only if a route through that relay ranks no lower. A tie counts, since the request would draw.

The table has the means of 400 concurrent refusals on that topology, in the simulation on a loaded machine. A setup takes 18 signals.

| Option | Searches | Links evaluated | Signals | CPU time of the selections, ms |
| --- | --- | --- | --- | --- |
| Trust every relay, which gives the wrong answer | 4.1 | 2,400 | 47 | 0.6 |
| One search for each adopted refusal | 25.7 | 44,500 | 71 | 7.3 |
| Trust the relays on one best route to the link's start | 6.3 | 12,200 | 80 | 3.4 |
| The same for all equal routes | 5.7 | 10,700 | 78 | 2.6 |
| A replay that also keeps the refused routes to the link's end, between two ordinary searches | 6.6 | 8,500 | 54 | 2.7 |
| The replay as the only large search, by A* | 4.5 | 3,600 | 55 | 1.5 |
| **The same, with the costs of detours evaluated when they are needed** | 4.5 | 2,050 | 54 | 1.1 |

- Ties were a wrong guess for the further attempts. They came from the backbones: one refusal names all their links, but was relayed on the route to only one of them.
- Trusting the relays on any route with the fewest domains needs no prices. It was not built, because an expensive neighbour could then refuse requests that never choose it.
- The replay assumes that the request can take the best route to each link. A delay limit breaks that, and `SharedRefusalTest` shows the wrong refusal. So a request with such a constraint, a backup to find or another
  objective than `hops` still adopts one refusal for each search, at the earlier cost.

A dishonest transit domain can still change the order of another request's routes, and inflate a downstream price for 30 s.

## The search

One Dijkstra search on a lexicographic cost replaces the breadth-first draw. For the default objective it first runs on the arcs of shortest routes alone. `ConstrainedSearch` became an A* search with the delay as a second
resource. A limit on the difference between legs is also a *minimum* delay, so the missing delay is part of the state. The pair search is best first, and splits on domains, links and risk groups.

## What failed

- A quote ended with a route that it had selected while the price was unknown, because a parallel quote had made that price known in the meantime. It paid 211 instead of 166.
- For a pair whose only fault is the difference of the delays, splitting on each link of the primary exceeded the work limit on 28 domains. Such primaries are now enumerated.
- A choice was identified by its destination and excluded domains alone, although its survey used the delay limits and excluded links of the latest request. After one request with a tight `max_delay_us`,
  plain requests paid 32 USD instead of 12. Those limits and links now belong to the choice.
- A survey with the request's own bandwidth learned nothing behind a link that the request had just filled. It is repeated with 1 Mbps.

## Results

`RouteOptimumTest` compares quotes, setups, pairs and backups with an exhaustive search. It agreed on 300 random networks, and on 10 drawings of prices, narrow links and risk groups for `nobel-eu` of SNDlib.

The preset's links are sized for an even spread over the shortest routes. A counter model with perfect knowledge fills 40 of them instead of 4 when every feed takes the cheapest, and the kickoff
then costs 4.5% more than on an empty network. The preset was left as it is.

| Run | Result |
| --- | --- |
| `scripts/bench-routes medium 1000 0.3`, on JVMs | 60,429 feeds paid 0.00% more than the cheapest shortest routes. No link filled. |
| 400 concurrent requests for sold-out backbones among 40 domains, on JVMs | A refusal cost the CPU time of 6.5 setups. |
| The same among 300 domains, in the simulation | A refusal took 48 signals and a setup 18, counted on each border. |

The machine's load average was above 70 during the two runs on JVMs. A refusal without concurrent requests still needs one attempt for each owner of a full link.
