# feed-20: a rule on the length of the path gave `timeout`

**Found by** a model tester of the core. `size(links) < 2` was tried on 4,096 combinations of parallel links.

**Cause.** A rule that reads `links` excluded only the refused sequence of links.

**Fix.** The number of links follows from the domains, so such a rule excludes the whole sequence of domains. Any other rule on the path can still end in
`timeout`: the origin does not know the rule, and `policy` would claim that no route is admitted.
`RouteSearchTest.leavesATransitDomainThatRefusesRouteAfterRoute` now uses a rule on the links' names, so that each refusal still excludes one route.

**Test.** `FeedRoutingTest.ruleOnTheNumberOfLinksRefusesAllParallelLinksAtOnce`.
`known-bugs/core/path_rule_is_reported_as_timeout.py` shows the open case, and is expected to fail. Its fix needs a refusal that names the links on which the
rule's result depends, which was not attempted.
