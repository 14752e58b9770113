# operator-2: a carrier was removed while a commit or release crossed its border

**Found by** model testers of the operators' tools and of feeds. The removal got 200, the reservation's `DELETE` stayed 202, and the write-off got 404.

**Cause.** The check counted allocations in a snapshot, and holds later in memory, so a hold that committed in between was in neither. It did not count releases in progress at all.

**Options.** Counters for each border in memory would make it one step, but a start would have to read every termination.

**Fix.** `BorderCheck` scans allocations, pending credits and terminations. It then counts the holds, and appends the change in the same turn. If the border's recent attempt records have changed since the scans began, it scans again.

**Cost.** A removal takes at least three more rounds of replication.

**Test.** `RemovalTest.commitDuringCheckBlocksRemoval` and `unfinishedReleaseBlocksRemovalOfLastLinkAndOfCarrier`.
