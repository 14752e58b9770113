# upgrade-12: a notice during the migration deposited an incomplete feed

**Found by** a model tester's reading of the code, and reproduced on real nodes by a model fixer.

**Symptom.** An outage's notice reached an origin while it migrated the data of afa51d9. After a restore of the backup from before the upgrade, the feed had lost its extra time: its
interval was that of the first reservation, and the extension was `left_behind`.

**Cause.** Recording the notice stored the feed as far as it was known, and deposited those settings. The migration repaired the row, but deposits nothing. The recovery then
took the deposit for the customer's last word.

**Options.** A deposit of the repaired row would supersede later settings when an old backup is migrated again. Omitting only the deposit would leave a provisional row for other calls to use.

**Fix.** The origin ignores notices until the migration has ended. Their senders repeat them, and no reroute could start before then anyway. The `DELETE` of a reservation
whose feed has a row waits too, since adc90eb may have migrated that row wrongly.

**Cost and limits.** The `impaired` event and the origin's part of a termination wait for the migration. So does that `DELETE`, with 503.

**Test.** `FeedMigrationTest`.

**A lead that did not reproduce.** The migration was suspected of dropping the limit or labels of a later part's replacement, or a backup's own destination. 150 random histories with those calls on afa51d9
gave the same feeds as the same calls today, both directly and after the migration of adc90eb.

**A regression of this fix.** A model tester found that a write-off during the migration left the origin's own hold, because that notice is sent only once. A write-off now
starts its work after the migration (`FeedMigrationTest.writeOffDuringTheMigrationEndsTheOriginsHold`).
