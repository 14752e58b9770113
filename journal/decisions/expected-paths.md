# A purchase names the paths of its quote

**Problem.** An origin draws one of the shortest routes for each call. A model tester quoted a feed and then booked it: 2 of 8 purchases took another route, with a refund of 11.07 instead of 24.75.
`max_cost_micros` limits the price, but not the carriers or their refund terms.

| Option | Verdict |
| --- | --- |
| Send `path` | It stays with the feed and binds later changes (`bugs/console/console-9-quote-as-limit.md`). A revision has no such field for a backup. |
| Send `path`, and clear it in a second revision | The second call can be lost. |
| Seed the route from the request | Quote and purchase still differ when load or reachability changes, and nobody is told. |
| **`expected_path` and `expected_paths`** | Chosen. They fix the route of one purchase, and nothing inherits them. |

The feeds of a match are quoted alone, so their fixed routes can lack the capacity for all, where the origin would have spread them. After such a refusal the console's next quote says that routes may differ, and fixes none.

At first the console only quoted the fixed routes again just before the purchase, and compared the terms. A carrier that changed its tiers between those two calls went unnoticed, and so did any change before a repeated call.
A precondition seemed to need a check in every carrier's offer, which was wrong: the votes already bring the tiers to the origin. It compares their digest with `expected_terms_digest` where it applies the price limit,
so a new leader and a recovery reach the same verdict, and no other carrier needs an upgrade. The tiers themselves would have been up to 64 lists in each stored request.
The second quote is gone, although a refusal uses up the feed's ID. It also broke three older reproductions (console-2, console-9): while a carrier was paused, the page reported an unknown outcome for a purchase that it had not sent.

`ExpectedPathTest` and `ConsoleFiguresIT` have the cases.
