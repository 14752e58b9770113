# replica-5: a domain took ended reservations for live after downtime

**Found by** model testers of storage, restores and the core. After 400 s of downtime, or a restore, a capacity cut got 409 and a credit was that late.

**Cause.** Downtime looks like a step of the clocks, so the verified time caught up only slowly, and only with commits.

**Options.** Trusting the clocks after every full restart, or a neighbour's clocks, would accept clocks that have all stepped together.

**Fix.** Border messages carry the sender's verified time. If the domain's clocks agree with it, they are verified at once.

**Cost.** An optional field, which earlier releases ignore. A domain still catches up slowly if all its neighbours were down with it or run an earlier release.

**Test.** `ClockTest.neighboursVerifiedTimeMakesUpForDowntime`.
