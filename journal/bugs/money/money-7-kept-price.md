# money-7: kept time cost more after a change of terms

**Found by** model testers of feeds and of recorded histories.

**Symptom.** A shortened feed paid a part of a new peak rate, or the raised setup fee. With `replaces` it paid the new rate in full.

**Cause.** The discount was the ratio of two prices of the whole old reservation, and only reroutes and revisions asked for it. The new fee was always the present one.

**Options.** Taking the lower rate for each second would make a feed cheaper than under either tariff when a peak moves.

**Fix.** Each of [the parts of money-4](money-4-priced-parts.md) that any replacement keeps costs the lower of its old and its present price. The replacement pays and is credited the lower fee.

**Cost and limits.** The first version credited the whole old fee. A model tester showed that quotes were then too low beside a carrier on `adc90eb`.

**Test.** `PriceTest.keptTimeCostsItsOldPriceAfterAPeakIsAdded` and `MoneyModelTest`.
