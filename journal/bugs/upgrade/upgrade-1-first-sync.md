# upgrade-1: the first sync after an upgrade releases primaries, and skips a row that returns

**Found by** a model tester of upgrades.

**How it showed.** `afa51d9` had booked a lost primary again as `ID:r1` beside its old backup. The new sync released it as a deleted row. A row that
the old sync had released as deleted was never booked again.

**Cause.** The migration makes two feeds of such a row, and the lookup stopped at the first unreleased one. The old sync released with a plain
`DELETE`.

**Fix.** A lookup continues to the feed that has a primary. A sync takes the other for the row's backup, and replaces it at the first edit that buys
anything; `release` releases both. A released feed without `book.row` counts as deleted if the previous results lack its row.

**Options and limits.** Merging the feeds in the migration would miss the stores that `adc90eb` has already converted. Until the two are joined,
`extend` extends the backup in a request of its own. Without a results file, the returning row is reported as `released`, and nothing is bought.

**Test.** `SyncIT`: `keepsAPrimaryThatAfa51d9HasBookedAgainBesideItsBackup` and `booksARowAgainOnlyIfAnEarlierReleaseHasReleasedItAsDeleted`.
