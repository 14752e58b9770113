# upgrade-7: a replacement that spanned the upgrade lost its credit

**Found by** a model tester of upgrades. Two of three carriers credited 0 instead of 8,200,000 micros.

**Cause.** afa51d9 stores the old reservation as `RELEASING` with the decision. The new leader sent its `RELEASE` before the replacement's `COMMIT`.

**Options.** A wait in `Resumer` would miss a customer's `DELETE`. A first version waited only if the origin had not released its own allocation, but afa51d9 does that with the decision too.

**Fix.** `Release.start` waits for the outcome of such a replacement.

**Cost and limits.** The old path keeps its capacity while a carrier of the new one is down.

**Test.** `acceptance.test_feed_upgrade.PendingChangeTest`.
