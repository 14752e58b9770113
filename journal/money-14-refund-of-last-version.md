# money-14: a refund showed the replaced reservation's credit

**Found by** a model tester of the core.

**Symptom.** After the release of a revised reservation, its refund showed 5.60 instead of 14.40.

**Cause.** A feed does not list its released reservations, so the lookup fell back to the named one.

**Options.** Keeping them in the feed would make its row grow for ever.

**Fix.** The refund follows `replaced_by` to the origin's last version.

**Cost and limits.** The answer to `DELETE` stays the named reservation's own document. After the release of merged extra time, the refund does not subtract the charge of the remainder.

**Test.** `PriceTest.refundOfARevisedReservationStaysAfterItsRelease`.
