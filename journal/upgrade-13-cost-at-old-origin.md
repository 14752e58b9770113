# upgrade-13: an origin on adc90eb misstates `cost_micros` (open)

**Found by** a model tester of upgrades, and reproduced on real nodes by a model fixer.

**Symptom.** With two upgraded carriers that have refund tiers, 35 of 60 revisions cost up to 4 micros more or less than their answer said. The replacement of an ended reservation cost
both carriers' setup fees more. The feed's `net_micros` has the credits that the carriers wrote.

**Cause.** adc90eb computes the credits of a replacement by its own formula, and does not use the offer's `carried_micros`. An upgraded carrier rounds that amount by [parts](money-4-priced-parts.md), and
refunds no fee for [delivered time](money-16-delivered-fee.md).

**Options.** The origin's code cannot change. The carrier would need a mark of the origin's release in each hold, and a second formula that restores money-16 for such origins. No fix was attempted.

**Test.** `known-bugs/upgrade/old_origin_misstates_cost.py`.
