# recovery-8: a recovery after a link or carrier has left

**Found by** a model tester of restores. A released reservation stayed a conflict once its link had left the directory. An ended one stayed pending once a later carrier had left.

**Causes.** `RecordAdopter` required every link of a record, although only a live reservation needs capacity. And a transit domain forwarded the repeated `COMMIT` to a domain that was no neighbour any more.

**Fix.** A released or ended record is adopted with the links that still exist. `WrittenOffCommits` answers for a former neighbour as for one that was written off at the attempt's end.

**Options.** Answering `COMMITTED` would also confirm a request that the departed carrier had never committed.

**Cost.** None.

**Test.** `RecoveryProgressTest`.
