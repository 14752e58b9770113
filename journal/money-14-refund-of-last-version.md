# money-14: a refund showed the replaced reservation's credit

**Found by** a model tester of the core.

**Symptom.** After the release of a revised reservation, its refund showed 5.60 instead of 14.40.

**Cause.** A feed does not list its released reservations, so the lookup fell back to the named one.

**Options.** Keeping them in the feed would make its row grow for ever.

**Fix.** The refund follows `replaced_by` to the origin's last version.

**Cost and limits.** The answer to `DELETE` stays the named reservation's own document. After the release of merged extra time, the refund does not subtract the charge of the remainder.

**What stays open.** In the script, that refund is 0 instead of 0.90. Nothing leads from the request ID to the revision `release-N`, whose members and releases give the amount. A field in the named reservation would not survive
a restore. A revision ID that is derived from the request ID would, but a release without a remainder has no revision. Neither was built.

**Test.** `PriceTest.refundOfARevisedReservationStaysAfterItsRelease`, and `known-bugs/core/refund_omits_kept_time.py` for the rest.
