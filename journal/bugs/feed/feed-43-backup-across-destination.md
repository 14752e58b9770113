# feed-43: a backup across the primary's last domain blocked every change of the primary

**Found by** a model tester of the core. The backup led to another site, and the feed was `ok`.

**Cause.** A new primary avoided the transit carriers of its backups, which included the domain of its own destination.

**Fix.** That domain is no longer excluded, as in the test by which the backup was admitted and the health is judged.

**Test.** `BackupDiversityTest.primaryChangesWhileItsBackupCrossesTheDomainInWhichItEnds`.
