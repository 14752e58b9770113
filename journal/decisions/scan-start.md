# Where a scan starts

**Problem.** A neighbour decoded its whole ledger for each recovery, and sent every record of the border. A hub with five years of continuous load, 700 million charges, would have needed about 39 minutes
for the recovery of any of its neighbours, by extrapolation.

**Options.** Only the last was built.

| Start | Verdict |
| --- | --- |
| The backup's time, less a margin | A wrong clock on either side skips records in silence. |
| A counter for each border, which the signals acknowledge | It adds a field and state to every setup. |
| Digests of ranges of the history | They cost work for the whole history, or an update for every commit. |
| An anchor: an attempt that both logs have | It needs no clock and no new signal. |

**Why it is complete.** Every hold of an attempt is durable before any domain commits it. So the neighbour's hold of the anchor precedes the anchor's commit in the backup, which precedes all that the backup lacks.
The anchor must also precede the backup's oldest open hold, because a failover can lose a commit record after the `COMMIT` has left. The order does not hold if the neighbour has itself recovered the anchor, so it then sends everything.

**The index.** A row for each commit and border would cost a hub one write for each neighbour in every checkpoint. Each summary of 512 charges has four bytes more for each charge instead: the hashes of its two neighbours.
A scan reads the summaries since the anchor, and decodes only the matches. A release, which changes an old record, writes a row for each of its borders. The cost of those four bytes to a setup was not measured.

**Measured** with `scripts/bench-recovery --feeds 2000 --restores 3` on JVM nodes, at a load average of 60 to 115 on 32 vCPUs. The versions ran one after the other. The CPU time is that of the neighbour's leader, from the stop until the domain serves.

| Version | `--history` | Recovery, s | Neighbour's CPU, s |
| --- | --- | --- | --- |
| 4c695a28 | 100,000 | 14.2, 14.6, 14.6 | 3.54, 3.09, 3.05 |
| With anchors | 100,000 | 1.4, 1.3, 1.0 | 0.69, 0.45, 0.36 |
| With anchors | 0 | 1.3, 1.4, 1.2 | 0.81, 0.48, 0.37 |

**Left.** A border without a commit in the backup has no anchor, and a quiet one has an old anchor. The neighbour then reads one summary for each 512 of its charges since.

## The anchor, and when it does not help

The request of a scan names the backup's last deposit, and an *anchor*: an attempt of that border whose hold precedes everything that the backup lacks. The neighbour returns what it has committed or released since that hold,
so no clock is involved. After a rollback the state at the restart takes the place of the backup.

The neighbour returns the border's whole history if it has lost the anchor or wrote it under the previous release, or if the domain notices its rollback only after it has served again.
