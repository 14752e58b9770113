# cli-76: `release FEED:NAME` cut the row's own time of a delayed feed

**Found by** a model tester of the clients.

**How it showed.** A sync had made the extra time a part of the row, after a delay from elsewhere. The command exited with 0, and the feed ended before its row.

**Cause.** The check of [cli-56](cli-56-release-after-sync.md) required that the feed starts with its row.

**Options.** Comparing only the ends would reject the real extra time of a feed that was moved earlier by the same duration.

**Fix.** The check also applies the moves since the row's `baseline`, as the sync does.

**Limit.** [cli-77](../../decisions/feed-segments.md).

**Test.** `SyncIT.releasesNoExtraTimeThatTheRowOfADelayedFeedIncludes`.
