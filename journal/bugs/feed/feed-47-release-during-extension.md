# feed-47: a `DELETE` during the commit of an extension dropped the match from its feed

**Found by** a model tester of the core, in 10 of 40 races without a fault.

**How it showed.** After the release of the earlier extra time, the feed's interval was only the new extension, and the next revision released the match.
After the release of the match, the interval kept it, and the next revision bought it again.

**Cause.** A release does not wait for a decided change, and shrinks the interval without its members. The confirmation then derived the interval as if it had been planned afterwards.

**Options.** A release that waits would depend on an unreachable carrier of another path. Counting the decided members at the release would be wrong if a write-off ends them.

**Fix.** The confirmation gives the result of the order "extension, then release". An extension continues a feed whose end has been cut since its arrival. If the feed's first part
has been released since then, and no earlier primary is booked, that release shrinks the interval again.

**Limit.** [feed-48](../../decisions/feed-segments.md).

**Test.** `FeedIntentTest`: `releaseOfExtraTimeDuringAFurtherExtensionKeepsTheMatch` and `releaseOfTheMatchSurvivesAnExtensionThatIsCommitting`, which failed first.
