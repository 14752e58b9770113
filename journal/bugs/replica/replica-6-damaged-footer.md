# replica-6: a damaged footer kept a node from resyncing

**Found by** a model tester of storage and replication. One flipped bit in the format version of a store file stopped every start.

**Cause.** The footer is read before any checksum, and its error was always taken for the format of a later release.

**Fix.** It counts as a later format only if the store's options file names another version of RocksDB. Otherwise it is damage.

**Cost.** None.

**Test.** `RocksStoreTest.tableFileOfALaterFormatIsCorruptionUnlessALaterVersionHasOpenedIt`. It had asserted the wrong error for an edited footer, and now asserts both cases.
