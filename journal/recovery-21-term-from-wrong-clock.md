# recovery-21: a restore with a wrong clock repeated a term

**Found by** a model's reading of the documented limits. A model fixer later reproduced the remainder on nodes.

**Cause.** `RestorePosition` derived the term from the clock alone.

**Fix.** The term and offset also exceed those in the nodes' progress files, which outlive a data directory.

**Left.** A restore on a machine without any of those files still depends on its clock. A repeated term is then what every rollback causes: attempt IDs still differ, because their sequence comes from the
domain's time, and a hold of a later term is traced and aborted. Comparing the term with the neighbours' records would not help, since a rolled-back domain must serve with a lower one.

**Test.** `RestorePositionTest.slowClockRepeatsNoKnownTermOrOffset`. `known-bugs/core/slow_clock_repeats_term.py` shows the remainder. Its second restore has only the backup and the clock,
so with the clock of the first it must choose the same term. A fix needs another input, such as a term that the operator passes.
