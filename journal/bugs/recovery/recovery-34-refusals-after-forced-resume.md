# recovery-34: false refusals just after a forced resume

**Found by** a model tester of the fix of [recovery-28](recovery-28-link-taken-over.md), which has caused it.

**Symptom.** For 0.5 and 1.2 s in two runs with 2,560 records, an almost empty link refused with `capacity`.

**Cause.** Records across the link of an unheard owner are deferred while the configuration is lost. They are applied only after the resume, and block their links until that pass ends.

**Options.** Delaying only the answer of `resume` would still refuse the requests that arrive meanwhile. Staying suspended would keep the records deferred. Undoing the earlier fix would bring back an oversold link.

**Fix.** The resume sets `RecoveryState.applies_deferred_records`, which survives a failover. The domain admits, and `resume` answers, once a whole pass over the deferred records has adopted nothing.

**Cost.** A forced resume takes as long as those passes.

**Test.** `RestartEvidenceTest.forcedResumeAppliesTheDeferredRecordsBeforeItAdmits`.
