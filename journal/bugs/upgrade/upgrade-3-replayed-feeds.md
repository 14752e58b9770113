# upgrade-3: the migration left legs and extra time out of a feed

**Found by** a model tester of upgrades. The next revision released them.

**Cause.** `FeedEditor.addStored` was a second derivation of the intent, from what was booked and in the order of the request IDs.

**Options.** Each special case could have been added to it, but a confirmation and a release already define the intent. The events give their order, but 92ab653 has none and a recovery reorders them.

**Fix.** `FeedReplay` applies a feed's confirmations and releases again through `FeedEditor`, by arrival time and by the time of each credit. `FeedRepair` compares the result with
what is stored, so it also repairs the migration of adc90eb. A recovery that returns a reservation of afa51d9 starts it again. A change that is in progress at the upgrade locks its
feed, and is confirmed after the migration.

The differential test then showed that a backup which a recovery returned before its primary stayed a feed of its own. The replay now merges it.

**Cost and limits.** Every upgraded origin scans its reservations and credits once, and answers changes with 503 meanwhile. A feed that was revised on adc90eb keeps its intent, since
the revision has bought or released accordingly. So does one with a `replaces` on adc90eb, which the first version undid by today's rules, as a model reviewer showed. After a recovery, a release counts as the last call of its second, because a receipt has no finer time.

**Test.** `acceptance.test_feed_upgrade` compares 60 seeded histories on afa51d9 with the same calls today: after an upgrade, after a recovery, and after the migration of adc90eb.
