# witness-12: a restored last domain reported `freed` before the replacement's `allocated`

**Found by** a mixed load on nodes with restores, in 3 of 668 replacements of one run. An operator's controller that follows the events would interrupt the feed.

**Cause.** A recovery delays the event `freed` if the domain's release receipt says `replaced`. The last domain seals that receipt with its credit. If it had freed the allocation ahead of the `RELEASE`,
because another signal had shown the replacement to be confirmed, the receipt lacked the flag.

**Wrong guess.** A replacement on another path seemed to be enough to cause it, but that test passed without a fix. The `RELEASE` of the old reservation must also be late.

**Fix.** The credit's receipt has the flag too. **Test.** `RecoveredHistoryTest.replacementIsAllocatedFirstAfterALateRelease`.

**A second cause.** The delayed events were published as soon as the scans had ended, also while the replacement was in conflict. They now wait until the conflicts have ended or the domain admits
(`replacementIsAllocatedFirstAfterAConflict`). A conflict that outlasts the suspension still gets `freed` first, since the old capacity can then be sold.
