# Carrier operations

The choices below were made by reasoning about failure cases. The rejected options were not built, and backup and
restore were not timed on a large store. `CarrierIT` runs the chosen designs on nine node processes.

## The Raft term after a restore

An attempt ID is (origin, term, sequence). Neighbours keep a tombstone per attempt, and an origin ignores an inquiry about
a term later than its own. A restored domain that reuses a term can therefore repeat an ID or leak a neighbour's hold.

| Option | Problem |
| --- | --- |
| The backup's term plus a margin | Restoring one file twice gives the same term twice. |
| That, plus the backup's age | Restoring a later backup and then an earlier one lowers the term. |
| Ask the neighbours | They may be unreachable, they are not trusted, and they see only the terms that crossed them. |
| **Seconds since 2020** | Needs a correct clock and less than one election a second on average. 32 bits last until 2087. |

The offset jumps too, to 2^20 times the term. A node takes its store as complete if the store's offset is not before the
log's start. With the backup's own offset, a node that missed the restore would accept the new log's snapshot marker and
continue on its old store. With the jump it imports a peer's store; the test returns such a node.

There is no restore of a single node. Two runs give two terms, and the later one would win an election with a log that
lacks what the others committed in between. One run writes every data directory, and the operator copies them.

## Admission after a restore

Capacity that was booked after the backup looks free, so the restore suspends admission by default. It adds a CEL rule,
not a new flag: a refusal already names its rule, and the change already appears in the record. `terms set` keeps the
rule, so that repeating a lost price change does not reopen the domain. Rebuilding the lost reservations from the
neighbours was rejected, because a domain trusts no other's state and no neighbour sees a local reservation.

The backup may predate the operator token, the CA or an address. Restoring it unchanged would lock the operator out, so
the restore applies those three as recorded changes. Revoked tokens do come back; the manual says so.

## Backup format

The store's transfer chunks travel as Base64 in newline-delimited JSON. That costs a third more bytes than binary frames,
but reuses the listings' flow control, forwarding by followers and the client's detection of a broken stream.

An offline backup replays the survivor's log into a scratch copy. The store alone can be a whole checkpoint interval
behind after a crash. Replaying in place would put uncommitted entries into a node that may yet rejoin.

## Smaller findings

- `cluster up` waited for a session with every neighbour and stopped its nodes after the timeout. For a carrier, another
  carrier's outage would have prevented its own start. It now waits only for the domains in its own directory.
- The event log had one limit of 50 lines a second, so a burst of refusals could drop the only `hold_stalled` line of a
  hold. Each kind now has its own limit.
- `NodeIdentity` had separate calls for the certificate and a signature, and a reload between them mismatched the two.
  It now returns the pair.
