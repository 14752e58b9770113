# A deposed leader withdrew an outage at the origin

**Found by** the random simulation (`abstractBackendKeepsInvariants`). An origin did not know of an outage that was in force.

**Cause.** The notices for holds were sent before the change of the outage was durable. A paused leader resumed, took a `PUT`, sent the withdrawal, and lost the
change.

**Fix.** An announcement starts once its change is durable.

**Test.** `OutageChangeTest.noticeForAHoldWaitsUntilTheOutageIsDurable` fails without the fix.
