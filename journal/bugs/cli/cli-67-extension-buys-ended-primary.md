# cli-67: `extend` bought a released primary again after its original end

**Found by** a model tester of the clients.

**How it showed.** A second extension during the lone backup's extra time, or a first one after the feed's end, bought a primary for all remaining time.

**Cause.** The fix of [cli-61](cli-61-extension-buys-released-part.md) looked only at released reservations that had not ended, and skipped an ended feed.

**Options.** Listing all released reservations of the customer would slow every command.

**Fix.** If the primary stops before the feed's end, `ReleaseHistory.hasCancelledEnd` lists the released reservations of that feed's interval, and takes the cause of the last release.

**Test.** `SyncIT.keepsTheHistoryOfRowsAfterTheirEnd`.

**A regression,** which a model tester of this fix found: after the release of running extra time, `extend` failed, because its delivered seconds counted as a cancelled end.
`hasCancelledEnd` now ignores a release that has ended the feed. `SyncIT.extendsAFeedWhoseRunningExtraTimeWasReleased` failed before that.
That repair first ignored every release at or after the feed's end, so a further tester made `extend` buy a primary that was released just after it. It now ignores only a part that
outlasts the feed. `SyncIT.extendsNoPrimaryThatWasReleasedAfterItsEnd` failed before that.
