# The model test of the log failed by chance

**Found by** a run of the unit tests, with the sample 1403339047506547212.

**Cause.** The test was wrong. After a reopen has reset the high watermark, it could create a snapshot in an epoch before that of the earliest stored snapshot, which Kafka's
`validateOffsetAndEpoch` rejects. `LogCompactor` creates snapshots only at the store's checkpoint, which never moves back.

**Fix.** The test expects that rejection in exactly this case, and runs the sample as a fixed example.
