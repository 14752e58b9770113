# money-14: a refund showed the replaced reservation's credit

**Found by** a model tester of the core.

**Symptom.** After the release of a revised reservation, its refund showed 5.60 instead of 14.40.

**Cause.** A feed does not list its released reservations, so the lookup fell back to the named one.

**Options.** Keeping them in the feed would make its row grow for ever.

**Fix.** The refund follows `replaced_by` to the origin's last version.

**Merged extra time.** After its release, the refund did not subtract the charge of the remainder: 0 instead of 0.90. Nothing led from the request ID to the revision
`release-N`. A field in the named reservation would race with that reservation's own release. A revision ID that is derived from the request ID would be used up by a
refused attempt. So the confirmation stores a group `/REQUEST_ID` that lists what the release has bought and ended, and the refund adds up those rows. A release that
buys nothing stores it too, unless it ends only the named reservation or its replacement. The group is deposited like any other.

**Cost and limits.** One more row for such a release. The answer to `DELETE` stays the named reservation's own document. A release by an earlier version has no such group.

**Test.** `PriceTest.refundOfARevisedReservationStaysAfterItsRelease`. `ExtraTimeModelTest` compares the refund before and after every release, and 78 of its 100 seeds failed before the fix.
