# operator-13: the release of an ended feed left the ledgers different

**Found by** a model tester of the operators' tools. It happened between the removal of a border's only link and the addition of its successor.

**Cause.** That of operator-12.

**Fix.** That of operator-12.

**Cost and limits.** While the border stays closed, the neighbour lacks the credit, and `audit` says so.

**Test.** That of operator-12.
