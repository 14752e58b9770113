# recovery-13: a restarted leader waited for a neighbour

**Found by** a model tester of storage. The leader restarted and won again. The domain stayed in `awaiting_neighbour` beside a dead neighbour, although a follower had run throughout.

**Cause.** Only the leader's own process counted as evidence that no rollback lay in between.

**Fix.** A voter sends its first live term before its vote, and the candidate adopts it.

**Options.** Adopting any voter's term is unsound: a node that was cut off would vouch for two others that were rolled back meanwhile. The voter must have every entry that the candidate knows as committed.

**Cost.** One more message in an election, which an earlier release reads as a heartbeat.

**Test.** `RestartedLeaderTest`.
