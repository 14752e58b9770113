# feed-49: the release of one extension dropped a terminated part from the feed

**Found by** a model tester of the core.

**How it showed.** A carrier had terminated the match, which the backup still carried. After the `DELETE` of the first of two extensions, the feed started with the second, and the next
revision released the backup of the match. A terminated last part was lost in the same way.

**Cause.** `FeedEditor.shrinkInterval` moved the start and the end to the remaining reservations, also across time that the released one never had.

**Fix.** The start moves only if no undelivered time precedes the released reservation, and the end only if that reservation reaches it.

**Limit.** The feed does not record why a gap exists. The release of its first or last part still drops an adjacent gap: see [feed-50](../../decisions/feed-segments.md).

**Test.** `FeedIntentTest.releaseOfExtraTimeKeepsTheTimeOfATerminatedPartBesideIt`.
