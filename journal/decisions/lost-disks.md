# Lost disks

## Problem

Raft assumes that a disk never forgets. In earlier prototypes kafka-raft and Ratis lost committed entries after a
rolled-back disk, and MicroRaft after an empty one. The worst case: a node was one of two that held an entry, loses it,
the other is killed, and the node elects the third.

## Options

None of the rejected options was built; the reasons are from analysis.

| Option | Verdict |
| --- | --- |
| Every restarted node recovers before it votes | A restart of a majority could never elect. |
| Compare log end offsets | A legitimate truncation looks like a rollback. |
| Count process starts | Misses a copy that was taken while the node ran. |
| Exchange records in a handshake | Needs a connection state and boot IDs. A lazy follower, the likely witness, learns nothing about the other follower between handshakes. |
| Sync the peers' progress with every entry | Closes the 500 ms window below, but needs every node to sync for every entry. |
| **Send all progress records in every message** | Chosen. 20 bytes per member and message, and no handshake: the header is checked before the vote that it precedes. |

Progress is two counters: term with a voted flag, and the best log end ever synced. They are compared separately,
because a rolled-back node can learn a higher term from anyone, which would hide its shorter log.

The log counter must survive a truncation. Saving it with each election write was the first plan, but a restart writes
the election state, and a tail that was cut off afterwards would then be masked. It is saved only before a truncation.
Nodes also store their own record, which detects a shortened log without any peer.

## Acknowledgements

A recovering node has forgotten its term, so it might acknowledge a deposed leader. Its fetches reach the library under
an ID outside the voter set. The library still remembers the node's old offset, so the barrier that ends recovery is
appended after the exclusion began, beyond that offset.

A forgotten vote cannot elect anyone afterwards: that candidate's log lacks the barrier, and any majority includes a
node that has it.

## What the seeded runs found

| Seeds | Failure | Change |
| --- | --- | --- |
| 1 of 1,500 | Entries lost. All nodes lost power within 500 ms of the entries, so no record showed them. One holder was rolled back and elected the stale node, although the other holder was up. | For 2 s after its first contact, a node supports only the best log that it can reach. |
| 2 of 4,000 | A group of two never elected: the recovering node had the longer log, so it neither stood nor voted. | In a group of two it may stand. The other's vote proves that its log is complete. |
| 1 of 4,000 | Entries lost in a group of two. The test destroyed the second disk before the first node had caught up, so no copy was left. | The test was wrong: it took "not recovering" for "caught up". It now waits for `ready`. |

After these changes 6,000 seeds pass, on groups of 1 to 7. Each of these rules was then removed by itself, and at least
one scenario test failed: the comparison of records, the exclusion from votes, the exclusion of acknowledgements, the
committed barrier, saving the counter before a truncation, and the best-log rule.

## Cost

Each node writes its records on a worker thread at most twice a second, so at most about 480 syncs/s for 240 nodes under
load (computed, 2% of the disk), and none when idle. A start with one node down delays the first election by 500 ms.
`docs/internals/replication.md` lists what remains undetected.
