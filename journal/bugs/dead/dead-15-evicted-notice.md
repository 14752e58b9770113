# dead-15: pending terminations evicted unrelated notices

**Found by** a model tester of the core.

**Symptom.** While eight terminations waited for a dead carrier, the notice of an unrelated outage was sent only once, and an unrelated termination kept getting 202.

**Cause.** The outbox keyed a termination's notice by the path to the origin, although its answer depends on the whole path. It then took a live path for silent.

**Options.** More probes for each silent path would only move the threshold.

**Fix.** The notice of a termination has the whole path as its key.

**Cost.** A dead origin gets eight probes for each whole path.

**Test.** `WriteOffTest.terminationsTowardADeadCarrierEvictNoOutageNotice`.
