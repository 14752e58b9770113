# replica-13: a resyncing node copied the store of a diverged node, and waited for ever

**Found by** the replication simulation, once its reverted machines had to end as equal members (T1, T23): seed 342 of 400.

**Symptom.** After an unnoticed rollback, a node keeps entries that its leader lacks. Another node with an emptied disk asked it for its store, and stayed `recovering`.
By reading, a store at exactly the start of the importer's log would even have been installed.

**Cause.** Any member with a complete store exported it. The importer then waited for its own log to contain the store's last entry, which was of the other history.

**Fix.** A member that knows of its divergence refuses the export. For one that does not know yet, the importer abandons a store whose last entry contradicts its committed log, and asks the next member.

**Test.** `OldDiskTest.emptiedMemberDoesNotImportTheStoreOfAFork`, of which two of four cases failed first. The importer's own check has no test of its own.

**The stricter checks.** After `allowFork`, each member must still keep what it has applied. `GroupFixture.resolveFork` requires that a member equals the leader or is `recovering`, and equals it once its
disk is emptied. The first random test of a reverted machine never forked: it passed 140 seeds without `DivergenceGuard`'s check. With the machine reverted beside stale members, 20 of 140 seeds fail without that check.
