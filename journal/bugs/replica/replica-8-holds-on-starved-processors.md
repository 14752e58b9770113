# replica-8: a hold outlasts 10 s on starved processors

**Found by** a model's runs of the fault scenarios on a busy machine (K11).

**Symptom.** In the simulation, a race of 400 through one domain that takes 10 ms a signal leaves holds for over 10 s. On real processes, a transit domain that ran for about 1 ms
between stops of 400 or 700 ms let the destination's holds pass 10 s in three of four runs.

**Cause.** The origin aborts after up to 8 s, and its `ABORT` waits in the slow domain's queue, behind repeated `HOLD`s.

**Attempts.** The outbox repeats a signal at least every second. [Fewer repetitions](replica-9-timeouts-under-load.md) removed the leak in that race, but caused one under ordinary faults.
A hold cannot expire by itself, since its origin may have decided to commit, and no bound holds for a domain that gets no processor time.

**Fix.** [Markers](../../decisions/path-markers.md) removed the repetitions ahead of the `ABORT`, and a slow path no longer makes the origin abort.

**Proof of the remaining limit.** Only the holder's own state thread can end its hold, and by rule 1 only after a signal from the origin. Withhold the processor from it, or from a domain
between the two, for 10 s, and the hold outlasts 10 s under any protocol that keeps rule 1. Dropping rule 1 breaks promise 1 or 2. So the 10 s exclude the time in queues, as guarantees.md says.

**Test.** `ContentionTest.overloadedDomainCausesNoTimeoutAndKeepsNoHold`.
