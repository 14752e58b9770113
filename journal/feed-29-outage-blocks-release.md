# feed-29: an outage blocks the release of moved extra time

**Found by** a model tester of the fix of feed-26. The `DELETE` got a final 400.

**Cause.** It buys a shorter reservation, and nothing is sold on a link during its outage. feed-19 and feed-25 have the same cause.

**Still open.** The answer is now 503, so a client repeats it, and it succeeds once the outage has ended or is withdrawn. Buying only the time around the outage
would leave a gap in the match after a withdrawal. The full fix is to admit a replacement that adds no load to the link, and to send its origin the notice of
the outage. That needs an exception to D5 and to its two checkers, and was not attempted.

**Test.** `known-bugs/core/outage_blocks_release_of_extra_time.py` is expected to fail. It now sends the `DELETE` for at most 10 s, because 503 is not final.
