# The history store

**Problem.** History stays forever, every request looks up a new ID, and a node has about 85 MiB and one state thread.

## Decisions

- **No RocksDB write-ahead log.** The Raft log already is one. The applied position is in each batch.
- **Message objects are buffered, and serialized on another thread.** A batch is cut by size, never by a timer, so an
  idle node has no wake-up. A hold that is resolved within one batch never reaches RocksDB.
- **Snapshots are a RocksDB snapshot plus the unwritten buffers.** Writing the buffer first would block, and in the
  middle of an entry it would store rows ahead of their position.
- **Scans read pages and keep no iterator.** Reference counting would also have prevented a use after free, but a slow
  HTTP client could then keep a closed database locked.
- **Filters stay outside the block cache.** Memory grows by 1.5 bytes per row instead of being capped. Inside the cache,
  lookups of new keys would read the disk once the filters outgrew it. I did not measure that variant.
- **An import fills a second database,** and one metadata write switches to it.

## Compaction

`StoreBenchmark 1000000` (5 million rows, 555 MiB), one run each, all three at once, load average about 32:

| Style | Bytes written by the end of the load | Load time | New keys that need a read, after reopening | Lookup |
| --- | --- | --- | --- | --- |
| Level, 4 files trigger a compaction | 1,463 MiB | 35.5 s | 1.6% | 2.6 µs |
| **Level, 8 files** | 1,104 MiB | 29.6 s | 0.8% | 1.9 µs |
| Universal, 8 runs | 769 MiB | 26.3 s | 2.4% | 4.7 µs |

The last two columns mostly reflect how many level-0 files happened to be left. Universal compaction writes least, but
occasionally rewrites the whole history and needs twice its space. The lookup includes building the key, and misses the
goal of 1 µs.

## Memory

With `-Xmx200m`, writing at full speed grew the process to 240 MiB, which looked like a leak. It was SerialGC filling the
heap with promoted write buffers: halving the queue limit from 8 to 4 MiB changed nothing, and the same 2 million requests
run in `-Xmx64m`. There, memory outside the heap, the JVM's included, went from 46 MiB at 0.5 million requests to 59 MiB
at 2 million, which is about the size of the filters. A node's resident size under sustained load is therefore set by its
heap limit.

Copying 10 million rows took 34 to 66 s on the loaded machine, with export and import in series. Ingesting SST files
should be faster, and was not tried.

## Serializing while the row is in the cache

The first decision above was half wrong. The writer thread met each message a second after it was built, from another core, and spent 4.2% of
all CPU walking cold objects; the collector had copied them too. Rows that never change are now serialized when they are applied, straight
into the representation of RocksDB's `WriteBatch`, and passed on in one call. Holds and reservations stay objects, because most are replaced
within the batch. Only a leader looks rows up, so the index of the serialized rows is built on demand.

In two comparisons within one federation (roofline.md), the background threads used 15 and 23% less CPU, and the state threads the same. The
cost is a dependency on that representation, which is also RocksDB's log format; `RocksStoreModelTest` would notice a change.

A hot domain on its own machines, which has cores to spare for the writer, lost 7 to 12% over the commits that include this change
(separate-machines.md). Its leader had indexed every serialized row; it now indexes only the table that it looks up. That was not measured again.

## Running a component's benchmark

This runs a test class `*Benchmark` with a node's flags:

```sh
mvn -q -pl raft -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
java -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:+UseCompactObjectHeaders -XX:ActiveProcessorCount=2 -Xmn12m -Xmx512m \
  -cp "core/target/classes:raft/target/classes:raft/target/test-classes:$(cat raft/target/classpath)" \
  io.bwbroker.raft.storage.StoreBenchmark 2000000
```
