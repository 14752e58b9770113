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

**Still open.** A rule that combines link IDs, such as `links[0] + links[1] == 'x'`, and a rule on `domains`, still exclude one route or sequence with each refusal. Among
thousands, the search ends with `timeout`. To answer `policy`, somebody must show that no route meets the rule. The literal `'x' in links` is true exactly if the route takes that link, so
with two parallel links on each border a rule is a Boolean formula over the borders, and the question is its satisfiability. An arbitrary rule on IDs thus needs an evaluation
for each route, 2^63 on the longest path, and no work limit allows that. This covers the general case only: further kinds of rules could be analysed one by one.

**Test.** `FeedRoutingTest.ruleOnTheNumberOfLinksRefusesAllParallelLinksAtOnce` and `LinkRuleTest`.
`known-bugs/core/path_rule_is_reported_as_timeout.py` shows the open case, and is expected to fail.
