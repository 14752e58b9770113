# replica-5: a domain took ended reservations for live after downtime

**Found by** model testers of storage, restores and the core. After 400 s of downtime, or a restore, a capacity cut got 409 and a credit was that late.

**Cause.** Downtime looks like a step of the clocks, so the verified time caught up only slowly, and only with commits.

**Options.** Trusting the clocks after every full restart, or a neighbour's clocks, would accept clocks that have all stepped together.

**Fix.** Border messages carry the sender's verified time. If the domain's clocks agree with it, they are verified at once. The leader also logs its machine's boot ID and
monotonic clock with the verified time, so a later leader on that machine knows the downtime without a neighbour.

**Cost.** An optional field, which earlier releases ignore. A domain still catches up slowly if neither it nor a neighbour has a leader on the same boot of
the same machine as before. After a boot, downtime and clocks that have all stepped ahead give the same inputs, and believing the second would prune live reservations.

**Proof of the limit.** Take two runs in which every machine of the domain and of its neighbours boots: in one after two hours, in the other after a second and with all clocks two hours ahead. The disks, the wall clocks,
the new monotonic clocks and all messages are equal. A reservation of one hour has ended in the first and is live in the second, where selling its capacity would break promise 1. So both must keep it.
Only an input from outside these machines could tell, and the product has none. `guarantees.md` states the limit, and `ClockTest.downtimeWithRebootIsTreatedLikeAStepOfTheClocks` pins it.

**Test.** `ClockTest.neighboursVerifiedTimeMakesUpForDowntime` and `bootClockTellsDowntimeOfAllDomainsFromAStepOfTheirClocks`.
