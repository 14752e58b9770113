# cli-18: cancelling extra time releases part of the match

**Found by** a model tester of the clients.

**How it showed.** After a sync had delayed an extended feed by 90 minutes, `release ID:extra` released two hours.

**Cause.** The revision stretches the extension over the match, and the command released its successor.

**Fix.** `release` fails, and names the interval, if the extension of a delayed feed has grown. Changing the feed's end still cancels the extra time.

**Test.** `SyncIT.releasesNoPartOfADelayedMatchAsExtraTime`.
