# feed-62: the console's Extend bought a released primary again

**Found by** a model tester, in the code. It is the twin of cli-61.

**How it showed.** After the customer had released a primary and kept its backup, the console quoted 30 minutes at 11.40, against 5.80 for both legs of a complete feed.

**Cause.** Extend sends a revision, after which every leg covers the whole interval.

**Fix.** The quote of an extension fails if `ReleaseHistory` finds such a release, so the page buys nothing. Extend still repairs what a carrier has terminated.

**Cost.** One more read for each feed of such a quote. One feed with a released part blocks Extend all, and the console cannot extend a lone backup, as `extend` does.

**Test.** `StaleViewScenarios.buysNoReleasedPrimaryWithAnExtension`. The page's call of `quote`, on real processes, got 200 before the fix and gets 409 with it.

**A remainder,** which a model tester of this fix found: the check skipped a feed that had just ended. The console and `extend` now share `ReleaseHistory.hasCancelledTime`.
The tester's script on real processes failed before that. `SyncIT.keepsTheHistoryOfRowsAfterTheirEnd` covers that method for an ended feed; no browser test does.
