# cli-61: `extend` bought a released primary or part again

**Found by** a model tester of the clients.

**Cause.** It sends a revision, after which every leg covers the whole interval.

**Fix.** If the customer has released the primary, it extends only the backup. After any other release that has left a gap, it fails before it sends anything. It still repairs what a carrier has terminated.

**Test.** `SyncIT`: `extendsOnlyTheBackupOfAReleasedPrimary` and `buysNoReleasedPartWithAnExtension`, which failed before.

**Regressions of that fix,** found by a model tester of the commands. The backup's extension was a request of its own, sent after the group. So a refusal left the other feeds extended,
and a repetition that no longer saw a released primary bought a revision too. It is now a member of the origin's group, and an existing `FEED:backup:NAME` counts as done.
`SyncIT.repeatsNoExtensionOfABackupAfterItsPrimaryIsBookedAgain` and `extendsNoFeedIfTheExtensionOfALoneBackupIsRefused` failed first.

The same tester found that a revision also releases a backup that alone carries the time of a released first part. `extend` now fails there too (`releasesNoBackupOfAReleasedFirstPartWithAnExtension`, which failed first).
