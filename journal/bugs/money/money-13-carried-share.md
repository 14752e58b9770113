# money-13: a stretch and a clip avoided the refund tiers

**Found by** a model tester of the core.

**Symptom.** The carriers kept 11% of a cancelled interval instead of 100%. The reverse lead also showed: undoing a stretch forfeited refundable time.

**Cause.** `carried_micros` was spread evenly over the stretched interval.

**Options.** Buying added time separately would cost a setup fee, and would not cover added bandwidth.

**Fix.** Each of [the parts of money-4](money-4-priced-parts.md) has its own carried share.

**Cost and limits.** Those of money-4.

**Test.** `PriceTest.clipAfterAStretchForfeitsWhatTheTiersKeep`, in both directions.
