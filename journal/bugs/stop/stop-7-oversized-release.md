# stop-7: a `RELEASE` above 256 KiB was dropped

**Found by** a model tester of feeds. The release of one of 1,000 backups never ended, and the next carrier kept the allocation.

**Cause.** The release receipt held the whole intent, and `SignalWriter` dropped a signal above the size of a frame without a word.

**Fix.** The intent is reduced (stop-4). A stored receipt that exceeds the limit is omitted and logged, so a release that `adc90eb` had left stuck
ended after the upgrade in one run on real processes. `SignalWriter` logs what it drops.

**Test.** `LargeReceiptTest.restoreRecoversChangesOfAFeedWithManyBackups` releases one of 1,000 backups, and the simulation fails on any signal that
exceeds a frame.
