# operator-11: a write-off upstream blocked the downstream border for good

**Found by** a model tester of the operators' tools. Each removal there got 409 for an unfinished termination.

**Cause.** The written-off origin never answers the notice, and `BorderCheck` counted it on both borders.

**Fix.** It counts only on the upstream border. What is owed downstream is a release, which is counted already.

**Cost and limits.** None.

**Test.** `RemovalTest.writeOffOfUpstreamNeighbourDoesNotBlockTheOtherBorder`.
