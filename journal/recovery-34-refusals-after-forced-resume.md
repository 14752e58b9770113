# recovery-34: false refusals just after a forced resume (open)

**Found by** a model tester of the fix of [recovery-28](recovery-28-link-taken-over.md), which has caused it.

**Symptom.** For 0.5 and 1.2 s in two runs with 2,560 records, an almost empty link refused with `capacity`.

**Cause.** Records across the link of an unheard owner are deferred while the configuration is lost. They are applied only after the resume, and block their links until that pass ends.

**Options.** None was tried. The resume could wait for that pass. Undoing the fix would bring back an oversold link, which is worse.

**Test.** `known-bugs/core/forced_resume_refuses_free_link.py`.
