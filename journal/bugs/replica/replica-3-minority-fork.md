# replica-3: reverted machines left a domain without a leader

**Found by** the replication simulation, and on real processes by a model tester of restores. Two reverted nodes elected a leader; the third, whose snapshot followed an election, deposed it for good.

**Cause.** The late node had the log of the latest term, so it won every election, but the others would not truncate their committed entries for it. Its records also made them unverified, so they needed its vote.

**Options.** Letting the majority discard its entries would lose what it has confirmed since the revert. Making the late node yield to any one conflicting member would let an old copy depose a healthy group.

**Fix.** Members report their committed position when they connect and when they grant a vote. `ForkDetector` finds that the local log conflicts with so many that no majority remains. That node logs it, is not electable, and abstains like a lost disk. Under the new leader it is a diverged node: it keeps its data until the operator has saved it.

**Cost.** One small message for each vote. The members do not become equal by themselves.

**Test.** `OldDiskTest.lateMemberOfALaterTermDoesNotDeposeRevertedMajority`. `SkewedSnapshotTest` no longer accepts a fork without a leader, and passed 4,000 seeds.

**A remainder.** A model's rerun of `restore/k4_reverted_machines_fork.py` failed in 3 of 8 runs: those in which the reverted majority had elected another leader in the late node's term.
`MessageRouter` drops every message whose header names another leader of the local term, and so dropped the reports, which are not repeated. It now passes them on; they never reach the Raft library.
`OldDiskTest.lateMemberOfAReusedTermDoesNotDeposeRevertedMajority` failed in 5 of its 8 cases before that. Its first version passed without the fix, because the majority's log had grown as long as the late node's.
