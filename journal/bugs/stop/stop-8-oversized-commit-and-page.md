# stop-8: a `COMMIT` or a scan page with a large intent was dropped

**Found by** a model tester of the core. A revision of a feed with 520 backups kept its holds, and a recovery beside a feed with 1,000 never ended.

**Cause.** The receipts held the whole intent, as in stop-7. A scan page also took one more record of any size.

**Fix.** The intent is reduced (stop-4), a scan omits stored receipts above the limit, and a page leaves a large last record to the next one. Each
record of a large feed also rewrites the row of that feed, so a scan page, a sweep and a burst of notices now yield the state thread after 512 KiB of
records. A page that is cut short is requested again.

**Test.** `LargeReceiptTest.restoreRecoversChangesOfAFeedWithManyBackups` revises such a feed, and restores its origin and the next domain.
