# feed-2: a revision ignored the price limit and the fixed path

**Found by** a model tester of feeds. After an `extends` or a `diverse_from`, a revision bought above `max_price_micros`, or on other links.

**Cause.** A new reservation inherits from the leg's last one, and the customer's own extensions and backups had neither term.

**Fix.** A member without a limit of its own takes the feed's, as does a reroute. An extension that stays on a fixed path inherits it.

**Test.** `FeedIntentTest.priceLimitOfTheFeedAppliesAfterAnExtension` and `FeedIntentTest.fixedPathAppliesAfterAnExtensionAndAChangeOfSites` fail
without the fix.
