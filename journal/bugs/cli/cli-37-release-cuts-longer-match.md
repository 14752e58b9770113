# cli-37: the release of extra time cut a lengthened match

**Found by** a model tester of the clients. After a sync had made an extended row end later, `release ID:extra` also released the last hour of the match.

**Cause.** The command released the last replacement by its own ID, which bypasses the origin's partial release.

**Fix.** It names the last version that the customer has requested. The origin's own replacements are recognised by their documented request IDs.

**Test.** `SyncIT.releasesOnlyTheExtraTimeOfALengthenedMatch`, which failed before.
