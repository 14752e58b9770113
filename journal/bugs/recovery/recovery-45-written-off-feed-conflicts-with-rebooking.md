# recovery-45: after a restore, a feed that a write-off had released conflicted with its rebooking

**Found by** a model tester of the operator's tools. It is a rest of [recovery-35](recovery-35-restore-undoes-write-off.md).

**Symptom.** The origin writes its next hop off, and the customer books the match again on another path. After a restore and that neighbour's return, the first feed does not fit on the site.
Calls about it get 503, the site is blocked, and the neighbour keeps its allocation.

**Cause.** The neighbour's record has no release, so its adoption checked the capacity. The deposited release was continued only after that adoption.

**Options.** Skipping the check would overbook the site until the release is continued. Adopting the commit from a deposit too could leave a record that waits for a reservation which only the dead neighbour has.

**Fix.** The origin deposits the attempt record of each presumed credit, as a last domain does since [recovery-42](recovery-42-restore-undoes-write-off-in-last-domain.md). `RecordAdopter` adopts the commit and that release in one record.
If the backup has the commit, the deposit alone releases it. A request with 410 keeps its earlier rule.

**Cost.** A second deposit for each such release. One that an earlier release has made lacks it, and is continued as before.

**Tests.** `DepositTest.releaseByAWriteOffDoesNotConflictWithItsRebooking`, and `test_restore_keeps_release_by_write_off` in `acceptance/test_deposits.py`.
