# recovery-21: a restore with a wrong clock repeated a term

**Found by** a model's reading of the documented limits. A model fixer later reproduced the remainder on nodes.

**Cause.** `RestorePosition` derived the term from the clock alone.

**Fix.** The term and offset also exceed those in the nodes' progress files, which outlive a data directory.

**Left.** A restore on a machine without any of those files still depends on its clock. A repeated term is then what every rollback causes: attempt IDs still differ, because their sequence comes from the
domain's time, and a hold of a later term is traced and aborted. Comparing the term with the neighbours' records would not help, since a rolled-back domain must serve with a lower one.

**Second fix.** A restore writes its term to `restore-term` in the carrier's directory, which every restore needs. A later one without the progress files rejects a clock that would give a lower term.
Continuing just above the recorded term would not be safe, because the domain has held elections since.

**No fix is possible** if the machine has no progress file, and the clock gives a term that the domain has used: with a copy of the directory from before the last restore, or with a clock that shows the seconds just after that restore.
The command then has the same backup, directory and clock as a restore after which that term is unused, and no neighbour can be asked while the nodes are stopped. It cannot act differently in the two cases.

**Tests.** `RestorePositionTest.slowClockRepeatsNoKnownTermOrOffset`, and `test_restore_rejects_clock_before_last_restore` in `acceptance/test_restore.py`. A script with a preloaded clock showed the remainder on nodes.

A model reviewer saw the first fail with the term taken from the clock alone, and the second without the comparison with `restore-term`: the restore exited with 0.
