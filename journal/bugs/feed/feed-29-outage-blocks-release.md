# feed-29: an outage blocks the release of moved extra time

**Found by** a model tester of the fix of feed-26. The `DELETE` got a final 400.

**Cause.** It buys a shorter reservation, and nothing is sold on a link during its outage. feed-19 and feed-25 have the same cause.

**Options.** A first change made the answer 503, so that a client repeats it. Buying only the time around the outage would leave a gap in the match after a
withdrawal. Copying the old reservation's outages at the origin would keep one that its owner has withdrawn before the new hold.

**Fix.** An outage leaves a capacity of 0 instead of a negative one, so the load that a replacement shares counts as free (`MaintenanceSchedule`). The owner
sends the notice as soon as such a hold is durable (`OutageAnnouncer.announceToHold`). The origin keeps a notice that precedes the confirmation, and stores it
with that, so no false `restored` comes in between.

**Cost.** D5 now reads "no load is added". `DomainModel` and `check_outages` verify that instant by instant, in place of "no hold". If the notice is lost, or the
origin's leader changes, or a transaction has over 256 notices, the feed is `ok` until the repetition, and `restored` precedes `impaired`.

**A regression of that fix.** A model tester found that a group or revision could book a new backup or feed on the failed link, with the load that a sibling frees, although a
working route had capacity. `Admitter` now ignores a sibling's replaced load if both overlap an outage. Excluding the link at the origin would miss access links and a late notice.

**The split.** A `DELETE` that splits a reservation buys its later part without `replaces`, so the owner could not tell that part from a new feed, and an outage
there still gave 503. The origin now marks the replaced reservation as `split` in the context. The owner then lets a hold with the same end and bandwidth, and no earlier
start, share its load. An owner or transit carrier that runs an earlier release drops the mark, so the call still gets 503 there.

**What stays open.** That 503 beside an earlier release. The old carrier's admission cannot be changed. The origin could let the later part carry `replaces` instead,
but then the earlier part is the new feed, and the old owner refuses any hold during an outage anyway. That was not tried.
`known-bugs/upgrade/old_carrier_blocks_release_in_outage.py` is expected to fail.

**Test.** `OutageReplacementTest`, with `releaseThatSplitsAReservationKeepsTheOutageOfItsLaterPart` for the split.
