# upgrade-6: the migration gave a feed a wrong limit, backup or interval

**Found by** a model tester of upgrades. Revisions bought released time or a second leg, and reroutes were refused for `price`.

**Cause.** That of upgrade-3. A reroute of afa51d9 also holds its remaining budget where today's holds the customer's limit.

**Fix.** The replay of upgrade-3. `LegacyMembers.joinFeed` converts the budget into `booked_micros` and `spent_micros`.

**Cost and limits.** A reroute that adc90eb has made from a wrong budget keeps it.

**Test.** `acceptance.test_feed_upgrade`.
