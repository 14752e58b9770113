# operator-1: the removal of a border's last link stranded its signals

**Found by** a model tester of the operators' tools. A terminated feed stayed `ok`, a release stayed at 202, and two carriers kept their holds.

**Cause.** A removal checked only the link's calendar, and no session exists without a link.

**Options.** Keeping the session until the carrier is removed would keep the trust that the removal is meant to end.

**Fix.** The last link gets the check of a carrier's removal (operator-2), so it stays while a release or termination is unfinished. Some signals cannot be awaited. `ABORT` has no answer, so a domain writes off the holds of an upstream domain that is no neighbour any more, at the import and when it gains a leader. `RELEASED` has none either, as a model reviewer showed, and an ended reservation can be released at any time. So a credit is presumed across a closed border.

**Cost.** The former neighbour may have no record of such a credit. What an earlier release has stranded, other than holds, needs a write-off.

**Test.** `RemovalTest` and `acceptance.test_removals`.
