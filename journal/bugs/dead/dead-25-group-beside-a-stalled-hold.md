# dead-25: a group beside a stalled hold stayed pending for four minutes

**Found by** seed 101854 of `RandomSimulationTest.abstractBackendFinishesAroundADeadCarrier`, one of about 2,000 new ones.

**Symptom.** A group held one member, aborted it and started again twice a second, for the whole 160 s of the check. The deadline promises `timeout` after 4 s.

**Cause.** Each member fitted beside the hold of a dead origin, and both together did not. The domain told a stall from a race by whether the member would fit once the recent holds were gone.
It counted the sibling's hold among those, and ignored the planned loads of a dry run. So every `BUSY` was transient, which counts as progress.
The same test also ignored the load that a replacement shares, and so reported a stall to one that only a recent hold was in the way of.

**Fix.** The test uses the arithmetic of `GroupContention`, which has the siblings, the planned loads and the shared load.

**Test.** `StalledHoldTest`, whose three cases fail without the fix.
