# console-11: a suspended carrier and a revoked token are misreported

**Found by** a model tester of the console's views.

**How it showed.** A carrier that answered 503 counted as serving, and a revoked token read "no answer".

**Cause.** The status call has no field for a suspension, and `PolledValue` discarded the failure.

**Fix.** The console reads `domain_suspended` from the leader's public metrics, as `cluster status` does, and keeps the last failure of each poll.

**Cost.** A customer's open page also scrapes each leader once a second.

**Tests.** `StaleViewScenarios.showsASuspensionALostFeedAndARevokedToken`.
