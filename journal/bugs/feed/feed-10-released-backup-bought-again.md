# feed-10: a released backup was bought again

**Found by** a model tester of the core, who released a backup while a revision was committing, and in another run after its first part had ended. The
next revision bought it again.

**Cause.** The confirmation stored the intent that the revision had planned before the release. And `FeedEditor.addRelease` counted ended reservations
as the remainder of the leg.

**Fix.** The confirmation keeps the legs and the time that releases have removed since the plan, which also covers extra time. A leg ends with its
last live reservation. Making the release wait for the revision would have let a dead carrier block it.

**Test.** `FeedIntentTest.releaseOfABackupSurvivesARevisionThatIsCommitting` and `FeedIntentTest.releaseOfExtraTimeSurvivesARevisionThatIsCommitting`
and `FeedIntentTest.releaseOfAllThatRemainsOfABackupRemovesIt` fail without the fix.
