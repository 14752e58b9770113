# replica-2: a single node started without its last entries

**Found by** a model tester of storage and replication. With the last block of the log zeroed, the node started and had lost a confirmed reservation.

**Cause.** Zeros look like the end of the log. The progress file had the true end, but a single node ignored all evidence, so that it can be moved.

**Fix.** A single node refuses to start if its log is behind the progress file, unless its files are evidently a copy. A copy is checked by the neighbours as before.

**Cost.** After a volume snapshot of only `data_dir` is reverted, the operator must delete the progress file.

**Wrong advice.** The error first offered that deletion for damage too. It failed in 2 of 2 trials, because the metadata also records the log's end. A restore from
`carrier backup --from-data` returned all 20 reservations, 12 of them from the neighbour, so the error now names it.

**Test.** `OldDiskTest.singleMemberWhoseLogIsBehindItsProgressFileDoesNotStart`.
