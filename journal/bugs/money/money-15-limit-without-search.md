# money-15: a revision is refused for a price that another route meets

**Found by** a model tester of the console: 13 of 72 extensions with an available quote were refused with `price`.

**Cause.** The origin draws one of the shortest routes at random, and routed around only `max_price_micros`. It compared `max_total_micros` once all members
were held, and tried no other route. The quote and the purchase draw independently.

| Option | Verdict |
| --- | --- |
| Seed the quote's and the purchase's draw alike | Not built. `price` would still be wrong for a limit below the quote, and the tie-breaker changes between the two calls. |
| Send the quoted paths with the purchase | Not built. It helps only clients that do so. |
| Give each member the whole limit | Right only for one member. |
| After an excess, abort the holds and search with quotes | Chosen. |

**Fix.** `CostLimit` holds a feed's limits in one group, and `CostSearch` lets each member look for a cheaper route. If that displaces another leg, it looks for a route of that leg within what was saved.
The group is then held again on those routes. A search that a deadline or an unreachable carrier ends gives that reason instead of `price`. The same code serves
`max_cost_micros` (console-5, console-9).

**Cost.** Nothing without a limit or within it. After an excess: one aborted round of holds, and at least one round of quotes.

**What failed first.** The first search moved one reservation at a time, on the guess that crossing pairs of routes are rare. A model tester of this fix showed 6 of 16 quoted
bookings refused on such a topology, where `adc90eb` had refused none because its console fixed the path. `bothLegsMoveIfNeitherCanAlone` covers that.

**Test.** `CostLimitTest`, and `desk/quoted_extension_refused_for_price.py` on real nodes.
