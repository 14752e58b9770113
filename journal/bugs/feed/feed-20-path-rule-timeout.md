# feed-20: a rule on the length of the path gave `timeout`

**Found by** a model tester of the core. `size(links) < 2` was tried on 4,096 combinations of parallel links.

**Cause.** A rule that reads `links` excluded only the refused sequence of links.

**Fix.** The number of links follows from the domains, so such a rule excludes the whole sequence of domains. Any other rule on the path can still end in
`timeout`: the origin does not know the rule, and `policy` would claim that no route is admitted.
`RouteSearchTest.leavesATransitDomainThatRefusesRouteAfterRoute` now uses a rule on the links' names, so that each refusal still excludes one route.

**Rules on link IDs.** If a rule only compares the elements of `links` with literals (`==`, `in`, `startsWith`, `endsWith`, `contains`, `matches`), two links with the same
results are interchangeable (`LinkTests`). The refusal lists the parallel links that are, and the origin excludes all their combinations. It uses the field
`other_full_links`, which earlier releases already bound, relay, and ignore in such a refusal. Sending the literals instead would reveal the rule, and
excluding the whole sequence of domains would be wrong if the origin's directory has a link that the refusing domain's lacks.

**Limits on the length.** `size(domains) <= 3` still excluded one sequence with each refusal. If a rule reads nothing else of the route, the domain now evaluates it for every greater length, within the budget of one request.
If it refuses them all, the refusal has `refuses_longer_paths`, and the search carries the lowest such limit along each walk. Earlier releases ignore or drop the field.

**The rest is a limit.** Any other rule on `domains`, and one that combines link IDs, excludes one route or sequence with each refusal. Among thousands, the search ends with `timeout`, and `earlier_refusals` names the rule.
To answer `policy`, somebody must show that no route meets the rule, and that is as hard as unsatisfiability:

1. Take a Boolean formula with n variables, and a chain of n borders with two parallel links each. Write `'x' in links` for the variable x, where x is one link of its border.
2. Each route is then one assignment, and the rule admits it exactly if it satisfies the formula. Two transit domains side by side, and `'x' in domains`, give the same.
3. So `policy` is right exactly if the formula is unsatisfiable. No known method decides that in polynomial time, even for the domain that knows the rule. The origin does not know it, and learns of one route with each answer, out of 2^n.

A request has a deadline, so some rule needs a third answer beside a route and `policy`. `timeout` is that answer, and it is true: a route may remain. The proof covers rules in general. A further special form could still be analysed, as the two above were.

**Test.** `FeedRoutingTest.ruleOnTheNumberOfLinksRefusesAllParallelLinksAtOnce` and `LinkRuleTest`, which also has the limit.
