# money-19: a reroute put a feed under later refund tiers

**Found by** a model tester of operations.

**Symptom.** A carrier that had added a tier of 0% refunded nothing after an automatic reroute.

**Cause.** The offer of a replacement always had the present tiers.

**Options.** Keeping the old tiers for the whole replacement would let a customer stretch a short booking under terms that are no longer sold.

**Fix.** Each of [the parts of money-4](money-4-priced-parts.md) has its own tiers.

**Cost and limits.** A quote has one list of tiers. If its parts differ, it shows those of the additions. A carrier that is new on the path applies its present tiers.

**Test.** `PriceTest.rerouteKeepsTheTiersOfTheBooking`.
