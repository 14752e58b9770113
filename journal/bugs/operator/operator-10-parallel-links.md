# operator-10: both links of a border could be removed during a termination

**Found by** a model tester of the operators' tools. The customer kept a `scheduled` feed on a link that no longer existed.

**Cause.** Only the last link in this domain's copy of the directory was checked, and that copy still had the link that the neighbour had removed.

**Options.** Checking the whole border would block a removal for load on the neighbour's link.

**Fix.** The removal of the last own link of a border waits for the signals of every reservation that does not use a link of the neighbour.

**Cost and limits.** Such a removal takes at least three more rounds of replication.

**Test.** `RemovalTest` and `acceptance.test_removals`.
