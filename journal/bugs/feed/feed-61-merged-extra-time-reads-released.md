# feed-61: `replaces` of extra time that a move has merged gets 400 "was released" (open)

**Found by** a model tester of the core, with random calls.

**How it shows.** A match of an hour has 30 minutes of extra time. After a revision has moved it 30 or 60 minutes earlier, or a day later, `replaces` of the extension gets 400, although its time is booked.
After a move of 30 or 60 minutes later it gets 201. The 400 changes nothing.

**Cause.** The move releases the extension's own reservation, and lists its time in the match's replacement. `RequestResolver.resolveReplacement` rejects a named reservation that was released without a replacement,
and one whose time is in a descendant of another reservation.

**Attempt.** No fix was tried. Without those checks the request would replace a reservation with another original ID, and so change what the match's ID stands for. There was no time to test that.

**Workaround.** Change the end with a revision.

**Test.** `known-bugs/core/merged_extra_time_reads_released.py`.
