# feed-41: a revision bought a backup again on the primary's path

**Found by** a model tester of the core, twice. Every revision replaced a second backup on the same path. And a backup whose `diverse_from` had been released stayed on the
primary's path after each revision, although a diverse route was free.

**Cause.** `FeedPlanner` replaced every backup that shares a link with the primary, but `Diversity` routed it only around the leg that it names.

**Options.** Requiring diversity from the primary in all cases would refuse every revision of a feed with three legs on two routes.

**Fix.** Both ask `Diversity.followsOtherBackup`. A backup that names another backup of the feed stays, unless the primary beside it is bought anew. Any other
avoids the primary in a revision, which is refused if it cannot.

**Test.** In `BackupDiversityTest`: `revisionKeepsABackupThatIsDiverseFromAnotherBackup` and `revisionSeparatesThePrimaryFromABackupThatWasDiverseFromAReleasedOne`.
