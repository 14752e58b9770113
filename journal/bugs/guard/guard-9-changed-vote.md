# guard-9: a changed vote made an honest domain charge for a refused request

**Found by** a model's review of the protocol. A scripted run reproduced it.

**Cause.** A transit domain relayed the `REFUSED` and kept its hold, so the delayed `COMMIT` of the origin's deposed leader could overtake the `ABORT`.

**Options.** A durable decision or vote costs every setup a replication round. Answering from the vote in memory does not survive a failover, and would commit across a restored domain that has fenced the attempt.

**Fix.** A domain that may have voted `HELD` replaces its hold with a tombstone before it relays a refusal. If the origin had decided after all, its `COMMIT` meets that tombstone, and the request ends with 410 and no cost.

**Cost and limits.** One more replication round for a refusal after a failover.

**Second fix.** The first one exempted a refusal that claims a write-off, and the transit domain then kept its charge and its allocation for good. That refusal now leaves a tombstone too.

A model tester found that the notice of an honest write-off then named the domain that had relayed it. It now names the refusing one. It also lacked the operator's reason, which the tombstone's refusal now carries as its detail
(`WriteOffTest.relayedWriteOffHasTheReasonOfItsOperator`). That of an earlier release says "the attempt was aborted".

**A check was wrong.** The simulation required a write-off for every 410, but a changed vote gives one too. `SignalFuzzTest` met that by chance (jqwik seed -7478023885894399793).
The check now exempts a path with an impersonated domain, and is unchanged for all others.

**Test.** `ChangedVoteTest`. The simulation checks a refusal for capacity only in the domain that has made it.
