# A change of one reservation cut or prolonged the feed

**Found by** model testers of the core, in five cases. After a termination, an `extends`, a `replaces` or a short backup shortened the feed, and the
next revision released the rest. A moved extension took the feed along and left the match behind. Released extra time stayed in the feed if the first
part was terminated, and its delivered part was bought again otherwise.

**Cause.** `FeedEditor` set the interval to the gapless run of the changed reservation, and so took any gap for the customer's wish.

**Fix.** A request moves only the side of the interval that its own run had reached, and a replacement of a later part changes only the end. A release
removes the side that it carried, from the time of the release on. `FeedChecker` now expects the extension of an ended feed at that end, and still at
one exact second.

**Test.** `FeedIntentTest.changeOfThePrimaryKeepsTerminatedExtraTime` and `FeedIntentTest.shortBackupKeepsTheIntervalOfATerminatedPrimary` and
`FeedIntentTest.replacementOfExtraTimeLeavesTheMatchAlone` and `FeedIntentTest.releaseOfExtraTimeShortensAFeedWhoseFirstPartIsTerminated` and
`FeedIntentTest.deliveredPartOfReleasedExtraTimeIsNotBoughtAgain` fail without the fix.
