# feed-23: a replacement counted its duration from the reroute

**Found by** a model tester of the core. After a reroute of a running feed, a shorter `duration_s` bought more time, and `start` alone lost the elapsed time.

**Cause.** `resolveReplacement` inherited the interval of the present version, which begins at the reroute.

**Fix.** `NamedPart` gives the start of the named reservation, within the feed's interval. It reads no chain of replacements, which is unbounded.
`RequestChecker` expected the wrong interval for such a request, so `FeedChecker.checkIndirectReplacement`, which knows the feed's start, now checks its exact
end.

**Test.** `NamedPartTest.durationOfAReplacementCountsFromTheStartBeforeTheReroute` and `moveKeepsTheDurationBeforeTheReroute` fail without the fix.
`acceptance/test_feed_intent.py` repeats the first.
