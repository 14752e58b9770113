# feed-14: each prolongation of an outage sent `restored`

**Found by** a model tester of the core.

**Cause.** The withdrawal of the old outage reached the origin before the new one.

**Fix.** For each reservation, the withdrawal waits until the origin has noted the new outage. Sending them in the other order would not survive a lost signal,
and waiting for the whole announcement would let a dead origin delay the others. It costs one more round trip.

**Test.** `OutageChangeTest.prolongationReportsNoRestoration` fails without the fix.
