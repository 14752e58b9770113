# money-16: replacing a delivered reservation refunded its setup fee

**Found by** a model tester of the core.

**Symptom.** A customer could book match after match with `replaces`, and pay one fee.

**Cause.** The fee was credited whatever remained of the old reservation.

**Options.** Rejecting the request would break clients that send it today.

**Fix.** A replacement that arrives after the old end keeps and is credited nothing, as with a revision.

**Cost and limits.** None.

**Test.** `PriceTest.replacementOfADeliveredReservationRefundsNoFee`.
