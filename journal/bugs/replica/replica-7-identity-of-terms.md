# replica-7: a returning node overlooked a reused term

**Found by** a model's reading of the journal, and reproduced in the simulation. After a missed rollback the same leader won the same term again and compacted its log. The returning node then replaced the last copy of the lost entries.

**Cause.** For a deleted log, `TermHistory` kept only where each term ended.

**Fix.** It also keeps the checksum of the first batch of the last 25 deleted terms, and sends them before a snapshot. A follower whose committed term has another checksum keeps its data.

**Cost.** Up to 400 bytes of metadata, encoded so that earlier releases ignore it. Terms that an earlier release has deleted have no checksum.

**Test.** `OldDiskTest.memberKeepsCommittedEntriesOfAReusedTermThatItsLeaderHasDeleted`.
