# stop-4: receipts above 16 KiB were dropped in silence

**Found by** a model tester of libraries. A restored origin lost a release and a revision of a feed with 128 backups. In a second case, one labelled
replacement across 7 domains kept a restored transit domain from ever finishing.

**Cause.** The origin's receipts held the feed's whole intent, and the labels twice. A domain discarded a whole list that exceeded 16 KiB.

**Fix.** An intent above 1 KiB is reduced to the primary, the interval, the receipt's own leg and the values that all backups share; the other legs
return with their own receipts. Labels are sealed once, and a list may have 64 KiB. The origin refuses a replacement whose path would need more before
it holds anything. A domain omits only the receipts that do not fit, and logs `receipts_omitted`. Limiting the intent instead would have rejected
feeds that work today. A neighbour on an earlier release still drops a list above 16 KiB.

**Test.** `LargeReceiptTest` fails without the fix, and the simulation fails on any omitted receipt. `limits_without_election.py` restores an origin with a feed
of 1,024 reservations.
