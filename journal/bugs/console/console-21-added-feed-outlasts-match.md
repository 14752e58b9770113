# console-21: a feed that was added to a running match outlasted it

**Found by** a model tester of the clients. With 40 s between Quote and Book, the new feed ended 40 s after the match.

**Cause.** The page sent the remaining duration as of the quote, and an old quote's start is not sent.

**Fix.** It sends the match's end.

**Test.** `MatchScenarios.endsAnAddedFeedWithItsRunningMatchAlthoughTheQuoteIsOld`, which failed first. The tester's script passes, also with `--control`.
