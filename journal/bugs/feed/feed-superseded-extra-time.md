# The release of an extension that was left behind cut the match

**Found by** the model that wrote the fix of feed-26, and by a model tester of that fix.

**Cause.** `replaces` had moved the match over its extension. The next revision passed the extension's extra time on, although that time now belonged to the
match.

**Fix.** A revision or release first clips the extra time of a reservation that an earlier part overlaps, or that starts before the feed. Moving the extra time
with the replacement would break the rule that `replaces` changes one reservation.

**Test.** `NamedPartTest`: `releaseOfExtraTimeKeepsAMatchThatAReplacementHasMovedOverIt` and
`releaseOfDelayedExtraTimeKeepsAMatchThatAReplacementHasLengthened`.
