# Old disks without a witness

## Problem

lost-disks.md detects a rollback from the peers' records. With n3 stopped, n2 copied, entries committed, n1 paused and n2 put
back, no reachable node has such a record: n2 and n3 elected a leader, and the domain sold the same capacity again. When n1
returned, the library threw on the truncation, and after a restart it performed it.

## Evidence

Only the chosen rows were built. The other verdicts are from analysis.

| Evidence | Verdict |
| --- | --- |
| Boot ID, or a clean-shutdown flag | A power loss would look like a copy, so a majority could not restart. |
| Inode of the directory | `cp` into the existing directory keeps it, and ext4 reuses inodes. |
| A start counter outside `data_dir` | Misses a copy that was taken during the last run. |
| A seal that is synced with every entry | Exact, but doubles the syncs. |
| **Inode and change time of a file that is never written** | No tool can set a change time, and a power loss does not alter it. Misses tools that skip unchanged files. |
| **Change time differs from modification time** on files that the node writes | Catches `rsync -a --inplace`. Log segments are excluded, because recycling renames them. |
| **Progress in a memory-mapped file outside `data_dir`** | No system call. Exact after a crash of the process, a lower bound after a power loss, so never a false alarm. The only one that catches an original directory that was renamed away and back. |

The seal file lies beside the PID file, because that directory is known to be writable and the parent of `data_dir` is not.

## What evidence means

Treating it as a lost disk was the first idea, but then a domain that was moved, `chown`-ed or upgraded could never elect. So there is a third
state, unverified. Votes by or for such a node are withheld from the library until every member has granted its own. Raft's
vote check then gives the winner the best log of the whole group. A voter stays unverified until it has applied an entry of the new
term: clearing the state at the vote would let it elect a stale node if the winner crashed at once.

## Cost in availability

| Case | Cost |
| --- | --- |
| Restart or power loss of a majority | None (simulated for 3 and 5 nodes; `kill -9` on real processes) |
| All three nodes killed and started, from the last PID file until all are ready | 0.90, 0.97, 0.92 s |
| The same with every directory copied, alternating with the row above | 0.85, 0.85, 0.94 s |
| All three stopped on 92ab653 and started on this code | 1.14 s |
| Rolling upgrade from 92ab653, per node | 1.04, 0.88, 1.26 s; all 423 setups beside it were confirmed, the slowest in 0.18 s |
| A copy, move or upgrade while one of three nodes is down | No service until that node returns, with an empty disk if need be |

A real power loss or reboot was not tried.

## Never discarding

A follower refuses a truncation below what it knows to be committed. Two things were not obvious:

- A leader that has compacted its log answers with a snapshot, which replaces the follower's log without a comparison. Leaders now remember
  where their deleted terms ended and report the divergence. The same rule removes the library's exception on a snapshot of a lower term.
- The first version raised a false alarm in 1 of 4 seeds of quick failovers: it judged a deposed leader's delayed response, which the library
  would have ignored. Only a leader of the current term that has committed something can raise it now. 100 seeds pass.

## Two importing followers

The suggested cure was to let an importing node export its old store. That is not enough: the second follower has discarded its log
by then, and its store may have been flushed before the first one's log starts. So the log is compacted only once a majority has the
prefix on top of a complete store, and the second follower never needs an import. A node that is asked for its store also learns from the
request that the importer's log start is committed, since no leader may be there to say so.

Commits: 1fc0170, 9405356, ac21dbf. 1,500 seeds of each random fault test passed before the false alarm's fix, and 140 after it.

## Backups that only read

`cp -al` and `tar --atime-preserve` set change times, so a node that was backed up that way waited for all members, and two of three nodes elected nobody. `01d743f` renames the seal to the progress file,
and lets it overrule a change time when it is known to be exact: it carries the current boot ID, or was synced by a clean stop. A new inode remains evidence.

The first design ignored the marker's times altogether in that case. It would have accepted `cp -r` of an old copy of both the data and the progress file into place, so the marker's modification time is checked too.
An altered progress file cannot be told from one that `cp -a` put back, and remains evidence. On real processes, both tools after SIGKILL and after SIGTERM left `afa51d9` without a leader in four of four cases, and this code in none.

## Snapshots of different moments

All three disks of a domain were rolled back to snapshots that had been taken a fraction of a second apart (independent-check.md). The last snapshot recorded more of the other two than they held, so both counted
as lost, and nobody was elected. A peer's record now makes a disk unverified, as local evidence does. Only an empty or damaged disk is lost. `SkewedSnapshotTest` uses 2 to 7 members, skews of up to 2 s
and random orders of start. Its first two cases failed for 44 of 120 seeds each before the change, and for none of 1,800 after it. 1,800 seeds of each random fault test pass too. No model covers elections.

The change had three consequences:

- A node can now become unverified while it leads. It resigns unless it was elected unanimously, as a lost one did.
- With two of three disks old, the third node can win without ever having restarted, and so served without waiting for a neighbour. That was already possible with local evidence alone. The replica now tells the broker
  when a majority is resyncing, and the broker forgets which leaders it has followed.
- An offline backup accepts a disk that a peer has shown to be old. It is an older backup, and its restore recovers from the neighbours like any other.

We had expected a lasting leader for every order of start. That was wrong for seed 1483 of 1,800, in which reverted machines start seconds apart. Two nodes found no evidence, elected a leader and committed entries.
The third then brought a longer log of that same term, because its snapshot followed an election. Both sides had committed entries that the other lacked, and neither discards those, so the domain needs a restore. No node logs the divergence, because the new leader never commits. The test accepts that outcome.
