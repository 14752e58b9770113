# Revisions and releases bought above the feed's price limit

**Found by** model testers of the core. After a carrier had raised its rate, the `DELETE` of extra time in the middle of a reservation bought the later half at
any price. A revision used the limit of an extension, or the one that a backup had from before a `replaces`, and so bought above the feed's limit or refused a
feed that had none.

**Cause.** The remainder dropped its limit, so that a reservation which a reroute had made more expensive could still be shortened. A revision took the feed's
limit only if it had inherited none.

**Options.** Writing a new limit into every backup at a `replaces` could exceed the log entry of a large feed. Letting a revision shorten a backup that stays
above the limit would break F22, so that is still refused until the revision names a higher limit.

**Fix.** `FeedPlanner.applyFeedPriceLimit` serves both. A remainder may cost as much as the reservation that it shortens. A `DELETE` that exceeds the limit gets
400 and releases nothing.

**Cost.** A backup's own limit no longer lifts the feed's. It keeps a lower one, also if that was the feed's before a `replaces` raised it.

**Test.** `RevisionTermsTest` and `NamedPartTest.releaseOfExtraTimeBuysNothingAboveThePriceLimit`.
