# feed-12: a removed link blocked reroutes and revisions

**Found by** a model tester of the operator's tools. Once a link that `diverse_from_path` names was removed, each reroute got `no_route`.

**Cause.** The inherited path was resolved like a new one, which fails for an unknown link.

**Fix.** `Topology.createExclusions` derives what to avoid from the links that remain.

**Test.** `FeedRoutingTest.feedIsReroutedAfterTheRemovalOfTheLinkThatItAvoids`.
