# upgrade-13: an origin on adc90eb misstates `cost_micros` (partly fixed)

**Found by** a model tester of upgrades, and reproduced on real nodes by a model fixer.

**Symptom.** With two upgraded carriers that have refund tiers, 35 of 60 revisions cost up to 4 micros more or less than their answer said. The replacement of an ended reservation cost
both carriers' setup fees more. The feed's `net_micros` has the credits that the carriers wrote.

**Cause.** adc90eb computes the credits of a replacement by its own formula, and does not use the offer's `carried_micros`. An upgraded carrier rounds that amount by [parts](../money/money-4-priced-parts.md), and
refunds no fee for [delivered time](../money/money-16-delivered-fee.md).

**Options.** The origin's code cannot change. A carrier cannot detect it either, because a transit domain on adc90eb drops whatever marks a newer origin.

**Fix.** For an offer without parts, which is every offer that adc90eb has relayed, the carrier rounds `carried_micros` as adc90eb does. Later origins take that amount from the offer, so all releases agree without a mark.

**What stays open.** Two cases in which the formula of adc90eb is itself the bug. It refunds the fee of an ended reservation (money-16). And after a cut of the rate it carries more than the kept bandwidth and time now cost, if the change adds others.
The stated cost is that formula of the two offers. So it equals the ledgers only if the carrier credits the wrong amount, or misstates its fee or price in the offer, from which every later refund is computed.

**Test.** `BillingTest.carriedAmountOfAUniformOfferIsRoundedAsInFormatVersion3`. `known-bugs/upgrade/old_origin_misstates_cost.py` requires the right cost of its revisions, and shows the first open case.
