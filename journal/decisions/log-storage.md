# The Raft log on disk

**Problem.** 240 nodes share one disk that does about 26,000 syncs/s. A prototype had shown that `KafkaRaftLog` syncs
five times per flush, and that direct writes to a pre-zeroed file give 26,500 syncs/s against 18,000 for buffered ones.
That prototype had no recovery, rolled no segments, and rewrote its last block on every flush.

## Format

| Question | Options | Choice |
| --- | --- | --- |
| Where a flush starts | Rewrite the last partial block, which is compact; or a fresh block | Fresh. A torn write can then never touch durable bytes. It costs at least 4 KiB per flush. |
| Checksums | Per batch, which Kafka already has; or per sector | Per sector, for 4% of the space. With per-batch checksums a flipped bit in the last, acknowledged batch looks like a torn write, and is silently cut off. |
| Truncation | Erase the tail; or append an operation | Append. It is one write and cannot be half done. |
| Snapshot markers | Kafka's snapshot files; or an operation | An operation. A file costs the state thread two syncs and a rename. |
| Recycled data | Zero it again; or identify frames by a position that only grows | Positions |
| A missing last segment | Undetectable from file names | A manifest, written by the allocator ahead of the writer |

`FileMetadataStore` uses the same sectors in two slots of one file. With a file per name, deleting only the vote would
have looked like never having voted.

The cost of fresh blocks is disk space: 100,000 retained entries that are flushed one by one take 400 MiB.

## Measurements

`LogBenchmark`: open loop, 500-byte batches, all logs in one JVM. Other builds and clusters used the same cores and disk
(load average 110 to 125), so these figures compare variants at best, and say nothing about a quiet machine. Three
alternating runs, 240 logs at 40 flushes/s for 4 s, p50 / p99 in ms:

| Zeroing of the next segment | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Starts at 3/4 of a segment free, unpaced below 1/4 | 18 / 925 | 478 / 2,531 | 14 / 562 |
| **Starts at a whole segment free, unpaced below 1/2** | 9 / 364 | 4 / 107 | 6 / 131 |
| The same, without direct I/O | 6 / 115 | 12 / 225 | 13 / 136 |

- The earlier start won all three runs. It also zeroes the second segment at the first write, at start-up, and not in the
  first burst. No flush waited for a segment in any run.
- Direct and buffered writes cannot be told apart in this noise. Direct I/O stays on because of the prototype's result.
- Opening 240 new logs at once took 0.7 to 2.5 s.
- One log at 1,000 flushes/s had a p99 of 10 to 21 ms with either setting. A first version of the benchmark showed
  140 to 240 ms, and I suspected the allocator. It disappeared with a warm-up that loads Kafka's classes.

Not measured: the gain of recycling over zeroing, and of the background flush. The tail latency with 240 logs needs to be
measured again on a quiet disk.

## Byte layout

Segments and `metadata` files are written in *frames*: one synchronous write of whole 4 KiB blocks. Each 512-byte sector of a frame has a CRC32C
(4 bytes), the frame's ID (8), its own index (4), the frame's payload length (4) and payload, big-endian. A disk writes a sector atomically, so a torn
write leaves only valid sectors, and a checksum mismatch always means damage.

A log frame holds operations of a one-byte code, a four-byte length and a body: a Kafka record batch (1), a truncation (2) or a new start offset (3).
The leader compresses entries from 4 KiB with LZ4. Frames go to unused blocks of preallocated segments, so no write touches durable data. A `metadata` file alternates between two slots of 16 KiB.
Writes use `O_DSYNC`, and `O_DIRECT` where the file system has it.

## Early checkpoints

While every node is up to date, checkpoints come after an eighth of `checkpointIntervalBytes`, so that the log reuses its files instead of allocating more.
