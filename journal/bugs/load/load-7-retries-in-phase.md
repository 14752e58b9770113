# load-7: two requests blocked each other in every retry

**Found by** seed 5623 of `RandomSimulationTest.abstractBackendKeepsInvariants`, at `e1f50a42`.

**Symptom.** Ten seconds after the last fault, two requests were still undecided. Each got `OVERLOADED` from a domain without any other load.

**Cause.** A livelock. The last domain had a hold quota of 1. The younger request held it. The older one revoked the younger one's hold in the transit domain, and then found the quota full, because the `ABORT` needs a replication round.
The younger one retried at once and met its own aborted hold. Both backed off by a sixteenth of their age, plus at most 8 ms of jitter. Their ages differed by 871 ms, so the younger one always returned about 50 ms before the older one,
which is within its replication round. Every `OVERLOADED` counts as progress, so only the limit of four minutes would have ended that.

**Options.** An older `HOLD` could wait for the quota as it waits for a link. That would queue signals in a domain that has asked for less load. The transit domain cannot abort the revoked hold any sooner, because a new leader may still find it.

**Fix.** The backoff after `OVERLOADED` is drawn from 75% to 125% of its former value, so its mean is unchanged.

**Test.** `BackoffTest`. Of 91 age differences from 200 to 1,100 ms, four caused the livelock before the fix and none after it. The test keeps those four.
