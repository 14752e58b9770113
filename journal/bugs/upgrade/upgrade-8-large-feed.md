# upgrade-8: migrating a large feed blocked the domain

**Found by** a model tester of upgrades. A feed of 513 reservations stopped all reads for 14 to 21 s, and caused elections.

**Cause.** The state thread rebuilt the whole feed for each of its rows.

**Fix.** The replay of upgrade-3 runs on the threads that read the store. The state thread only checks that a row is unchanged, and appends in batches.

**Cost and limits.** One index row for each extension, replacement and backup, which stays. A new leader reads all pages again, but appends only what is missing.

**Test.** `acceptance.test_feed_upgrade.PendingChangeTest`.
