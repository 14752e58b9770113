# witness-15: after a rollback, a confirmed revision was refused

**Found by** a mixed load on nodes, in which an origin and one of its witnesses were rolled back at once (seed 9502). A revision had got 201, and its retry got 409. The later domains kept their charges, and the origin had none.

**Cause.** The snapshot had the origin's hold for the undecided revision, which is a group. A restarted origin resolves its holds as soon as its connected neighbours have attested, and the first of them knew of no loss.
It aborted the group, since no leader sends `COMMIT` for a group before its decision is durable. That does not hold for a state that may be rolled back. The abort left a tombstone, and the
recovery skipped the commit that the next domain returned, because it had a record of that attempt. The node logs were not kept, so this was derived from the ledgers and the code, and then reproduced in the simulation.

**Fix.** Until it admits, the origin drops such a hold without a tombstone and sends no `ABORT`. The later domains inquire, and a trace settles their holds.

**What failed.** That alone brought back witness-2: the hold then waited for a dead neighbour that a sibling may have crossed. If the origin has the request stored, it now waits only for a quorum of its witnesses, which knows every answered group.
A group that had no answer can then lose a held member while another is committed. The origin negotiates that member again when the commit returns. If its capacity has been sold by then, the group stays partial.
A review found that by reading, and no test has the sale. The only alternative that we know keeps the hold for as long as a neighbour off its path is down, which breaks promise 3.

**Test.** `UndecidedGroupRollbackTest`, with whole and partial commits, and with a witness that does or does not know of the loss.
