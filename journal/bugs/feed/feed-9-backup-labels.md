# feed-9: a backup lacked the feed's labels

**Found by** a model tester of feeds. A listing by label omitted a backup that was booked with `diverse_from`.

**Cause.** Only extensions, replacements and revisions inherited labels.

**Fix.** A new backup without labels takes those of its feed, or of the sibling that it names. A group of 256 such backups with the largest labels
needs more than 3 MiB for its decision, so that limit is now 4.5 MiB.

**Test.** `FeedIntentTest.backupInheritsTheLabelsOfItsFeed` fails without the fix.
