# Changing the members of a serving domain

## Problem

A domain kept the nodes that it was created with. A carrier that wanted five instead of three had to start a new domain, and a restore rejected a backup with other nodes.
Kafka's own voter changes are not safe in 4.4 (KAFKA-21753), and they need the scan of every batch that `RaftClientFactory` switches off. So the library's voters stay static.

## Options

Only the last was built. The others failed on paper.

| Option | Why not |
| --- | --- |
| The list in `node.json`, changed by a rolling restart; nodes of adjacent lists talk to each other | Unsafe with a node that was down. Shrink ABCDE to ABCD to ABC while D and E are down: D, E and C (one step behind) are a majority of the first list, and A and B of the last. |
| The same, with no vote for a candidate of an older list | A crash during the restart stops the domain: of ABC, A has the list ABCD and lacks three votes, and refuses B. A learner also doubles the restarts, to about 40 from three nodes to five and back. |
| Overwrite the library's voter set by reflection | Another private field, and the leader's and candidate's states copy the set when they begin. |
| **A membership that is committed in the log, and a new Raft client in the same process** | Costs one election a step: two for an addition, one for a removal. |

## Design

- The operator only edits the descriptor's nodes. The leader works toward them, so a command that dies leaves nothing half done, and neighbours learn an address before its node can lead.
- A membership is a barrier record with a body. The log makes the sequence unique. After its commit it is a fact, which a node may take from its log, a peer or its file, whichever is latest.
- Two nodes exchange Raft messages only under equal memberships. A leader of the next one was elected by a majority that never returns to the previous one, and consecutive majorities intersect.
  Every change ends the term, so a leader has committed an entry under its membership before it proposes another.
- The version is the proposing term. A restore uses its own term, which exceeds the version on any removed node's disk.
- A node keeps its index. Removal leaves a gap, which the next learner fills. To the lost-disk guard that learner is the former node with an empty disk.
- A group that has never changed sends no report, so the previous release works beside it.

## What the lost-disk guard needed

A group of two lets a member with a lost disk vote, because the other has every entry. A change breaks that in two ways.

- From three to two, or from one to two, the other member may lag. So the leader first pauses until a majority of the next voters, which is both, has the whole log.
- From two to three, A may miss the commit while B and C continue. If B then loses its disk, it would elect A under the old membership. So two voters with a learner exclude a lost disk, at the price of a restore in that case.

An only voter commits before its sync has finished, which was harmless without peers. With a learner it syncs inline.

## Wrong guesses

- I expected the library's observer to work as it is. Its fetch and election timers expire without a transition, and it then asks for a poll at once, for ever. `RaftEngine` renews them.
- The random test first kept a checkpoint after every entry, as `RandomFaultTest` does. Under load that never stops, lazy followers then copy the store without end, and the leader rightly refuses a step that depends on them (3 of 40 runs). It now uses 50 to 349 entries.
- The leader first ended its pause whenever the learner trailed the last batch, which it does while that is on its way. The retry was in phase with the heartbeat, so 2 of 2,400 runs never promoted it.
- I took a removed node to be harmless. Its certificate stays valid, so once its ID was added again at another address, the old process voted and the new one stayed `recovering`.
  `add-node` now rejects that until the operator deletes the archived directory. The API does not check it.
- I thought that `node.json` need never be updated. With every file left as it was created, 12 of 100 runs through random sizes failed, and none once the files followed each change. A node with an empty disk knows no current peer
  if all were replaced, and refuses to start if its file says that it is alone. One with that file and a disk of that time leads by itself. So the commands rewrite the files, and the manual says to copy them. The runs from three to five and back keep the old files.
