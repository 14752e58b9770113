# upgrade-9: old events lacked their feed, or differed by node

**Found by** a model tester of upgrades. `events FEED` omitted a backup's termination, and `cause` depended on which node led.

**Cause.** afa51d9 stores neither field, but an upgraded follower added them when it applied the same entry.

**Options.** Events are in the ledger, so they cannot be rewritten.

**Fix.** `LegacyEvents` takes both from the reservation when an event from before the migration is read. The outage of an `impaired` event cannot be derived later, so no node stores one for an old entry.

**Cost and limits.** One lookup for each such event.

**Test.** `acceptance.test_feed_upgrade` compares the events.
