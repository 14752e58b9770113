# stop-12: an outage of a large feed was slow to record

**Found by** a model fixer, while testing stop-5. Of 751 reservations of one feed, 418 had their outage after 38 s.

**Cause.** The record of each reservation repeated the row of the feed, of up to 270 KB, so that a round of replication had room for two.

**Fix.** The record omits a row that has not changed. Its size then no longer shows the work of evaluating the feed, so a batch of notices or of a sweep also
ends after 20 ms.

**What is left.** Each notice still evaluates the whole feed. The time on real processes was not measured again, and no test covers the limit of 20 ms,
because the simulation has no processor time.

**Test.** `LargeFeedTest.outageDoesNotRewriteTheFeedForEachReservation` bounds the bytes of the log, and fails without the fix.
