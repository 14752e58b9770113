# A store that appends

[ledger.md](ledger.md) has replaced this design.

## Problem

The store cost 39 µs per setup on each of 20 replicas, and its lookups were 18% of a hot leader (roofline.md). At 15,000 to 40,000 setups/s
on 32 cores, a replica has 25 to 15 µs per setup for everything. The budget for the store was 1 µs for the lookup, 5 µs on other threads and 5 µs to apply.

One transit setup appended four rows (decision, allocation, charge, segment) of 960 bytes together, wrote two witness rows, inserted and deleted a
hold, and looked its attempt up in RocksDB's filters. Three of the four rows arrive in order, but went through the skip list and every compaction.

## Design (`a82935b`)

- **Blocks below `KeyValueStore`.** The state machine, the simulation's checkers, listings and backups still see rows. A table only declares its layout.
- **Blocks are RocksDB values** in their own column family, under rising numbers, so a compaction only moves their files. Own files would have needed
  their own compression, checksums, cache and sync order. Blob files are outside `verifyChecksum`, as far as I know. Neither was built, nor SST ingestion.
- **A segment's key starts with origin, term and sequence**, and still ends with the whole attempt. The high-water mark is the greatest *stored* key, and is
  read from the keys at start-up. So it needs no log record, no trust in the origin, and no thought after a restore: a wrong order only costs time.
- **Universal compaction for single rows**, because an atomic flush of 4 MiB of blocks writes only 0.3 MiB of them. It wrote them 2.7 times in 500,000 setups. Level style was not measured here.

## Results

`StoreBenchmark` with C1 and the serial collector, on an 8-core virtual machine with other runs beside it. *Before* is `c2f2229`, *after* is `7da527e`.
Three alternating runs of 300,000 setups, the last quarter of each, in µs per setup:

| | Lookup | Apply | Other threads |
| --- | --- | --- | --- |
| Before | 13.6, 13.5, 13.8 | 17.5, 17.3, 17.9 | 31.9, 33.5, 34.1 |
| After | 0.9, 0.9, 0.7 | 18.3, 17.9, 16.0 | 11.1, 11.3, 11.0 |

One run each with 2 million setups:

| | Before | After |
| --- | --- | --- |
| Other threads in the first and last quarter, µs | 34, 51 | 13, 15 |
| Written | 6,668 MiB | 1,410 MiB |
| Anonymous memory | 578 MiB | 81 MiB |
| Open and load | 3.7 s | 3.4 s |
| Export and import | 70 s | 31 s |
| **Lookup of a random old segment** | 32 µs | **103 µs** |
| First open of a store of version 1 | | 54 s, and 1,876 MiB on disk instead of 1,077 until its next compaction |

An old segment, as a release needs, now costs a seek through every sorted run of the index and the decoding of a block. The disk read is still
prefetched. Data blocks of 4 KiB for the index did not help (95 against 88 µs).

15 domains of three nodes at 750 setups/s after 20,000, in µs per setup summed over all nodes. The total was 6,200 to 7,500 in all runs, nearly all on state threads, so
the gain is 1 to 2% at this load, and below the noise of the total. The store matters where entries are large. The later builds also contain other changes.

| | Writer | RocksDB flushes | Collector | Summed RSS, MiB |
| --- | --- | --- | --- | --- |
| Before, four runs | 147 to 163 | 66 to 89 | 53 to 63 | 6,956 to 7,016 |
| `a82935b`, three runs | 91 to 100 | 75 to 82 | 140 to 147 | 7,522 to 7,544 |
| `adcd51f`, three runs | 83 to 89 | 39 to 60 | 49 to 52 | 7,155 to 7,189 |

## Each step

- **An object per row was a mistake** (`a82935b`). It was simpler than the serialized batch that it replaced, and a batch of 1 MiB outlives the young generation. The
  collector took all that the writer had saved, as the table shows. `adcd51f` serializes into one reused array, halves the batch, and serializes final reservations at once.
- **"Never compacted" was false at first.** The benchmark wrote 86 MiB *after* reopening a store of 120 MiB. RocksDB rewrites each file of the last level once to clear its
  sequence numbers, after a restart or the release of a snapshot. `7da527e` turns that off; the figure is now 0.
- **Witness rows once per entry** (`d61185b`) saves 200 of 6,400 allocated bytes with 50 setups per entry, and no time that I could measure. They were already serialized only once per batch.
  My first version kept a list of changed rings across a rollback, so a former leader wrote rows in another order; the random simulation found it.
- **Serializing on the writer** (`91a0273`), for a node with its own cores. With C2 and G1, three alternating runs: applying took 6.2, 6.7 and 7.7 µs without it and 5.4, 5.5 and 6.3 µs with it;
  other threads 10 against 15 µs. The runs also differ in the processor count that selects it. A hot leader spent 12% of its state thread there, but was not measured again by me.

## Not reached

Applying costs 17 µs with C1 and 6 to 8 µs with C2, against a budget of 5, and did not improve. With C1, 23% is parsing the entry, 30% serializing the rows again, and 12% the calendars.
A follower could copy the bytes of a hold and its offers into the segment without decoding them, which by that profile would save about a third. It needs a second implementation
of a commit, beside the typed one that the leader and the simulation's checkers use, and was not built. Nor was one record per commit: the rows still repeat the
reservation ID and the attempt, and LZ4 reduces them to 520 bytes per setup on disk. The other threads' 11 to 15 µs include the collector, which the benchmark's generator also feeds.
