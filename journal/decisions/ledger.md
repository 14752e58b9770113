# The kept log records are the ledger

## Problem

At `afa51d9` each of a setup's 20 replicas built five rows from two log records, and its store sorted, compressed and compacted them: 16 µs to apply and
13 µs on the store's threads, in the native image. The budget was 2 and 1 µs. The files of blocks were also never merged and all stayed open, so every
domain ran out of descriptors in the end.

## Design (`f0fbae4`, `a17077b`, `6ed7146`)

docs/internals/storage.md describes the result. Only the chosen options were built, so the verdicts on the others are arguments, not measurements.

| Question | Option | Verdict |
| --- | --- | --- |
| Where do the records stay? | In sealed Raft segments | Saves one copy. But segments are padded, a log that is not recycled syncs more slowly, and transfers, backups and snapshots would need a second path. The gain is at most the 3.5 to 5.6 µs that other threads still use. |
| | In blocks of the store | Chosen. Only records that an index refers to are kept, so an idle domain's ledger does not grow. |
| How is a checkpoint made? | By the state machine, which replays a tail at start-up | Every table, present and future, would have to tolerate a replay. |
| | The store calls back before a batch or a snapshot | Chosen. The store is still complete at every position that it can reopen at. |
| How is an attempt found? | A summary for each block | Needs a second level, since the number of blocks has no bound. |
| | Sorted runs | Need a range lookup on the state thread, and a special case for attempts that overtake each other. |
| | Buckets of 512 sequence numbers | Chosen. Every lookup is a point read, so Bloom filters and prefetching work unchanged, and one class serves four indexes. |
| Credits and refusals | Derived too | A credit is a small part of its record, and a plain setup has neither. They stay rows. |
| The rows of version 2 | Read in place | Would have kept a second block format. They are unpacked once: 17 s for 800,000 setups on a busy machine, with one scan. |

## The step by itself

`scripts/bench-capacity` on 32 cores, `cc2e281` alternating with `f0fbae4`. The host withheld about six cores during the first three runs.

| Run | Commit | Withheld cores | Capacity, setups/s | CPU per setup, µs | p99 in ms; cores at 3,000/s |
| --- | --- | --- | --- | --- | --- |
| 1 | Before | 6.9 | 7,987 | 2,449 | 118; 15.6 |
| 2 | After | 6.7 | 11,488 | 1,656 | 98; 14.8 |
| 3 | Before | 5.7 | 10,329 | 2,048 | 120; 15.6 |
| 4 | After | 0.4 | 17,203 | 1,339 | 31.0; 12.2 |
| 5 | Before | 0.0 | 14,319 | 1,725 | 33.5; 12.8 |
| 6 | After | 0.1 | 17,788 | 1,333 | 30.0; 12.0 |

The medians differ by 1.67 times, but only because of the host. The quiet runs give **1.2 times**, and the first pair 1.44.

`StoreBenchmark 800000` with C2, three pairs side by side on a busy machine. **Both budgets are missed.**

| | `afa51d9` | Ledger |
| --- | --- | --- |
| Apply, µs | 6.2, 6.4, 6.6 | 3.4, 3.1, 2.1 |
| Other threads with the collector, µs | 12.1, 13.4, 12.4 | 5.6, 5.3, 3.5 |
| Load the state, ms | 933, 1,020, 709 | 1,694, 1,964, 1,822 |
| Scan the charges, ms | 419, 457, 278 | 1,099, 1,020, 1,215 |
| Scan the decisions, ms | 304, 338, 217 | 609, 568, 580 |
| Scan the allocations, ms | 707, 692, 444 | 906, 842, 1,172 |
| Find a reservation by its ID, ms | A scan of the allocations | 4.5, 5.1, 3.9 |
| Copy the store, s | 12.7, 12.1, 12.7 | 5.8, 5.3, 4.1 |

A scan now reads every byte of the ledger, and RocksDB's `get` is 44% of a scan of the charges. Storing the loads in the index would shorten a restart, and was not tried.

## What a user sees of the reads

`scripts/bench-long-life` with 80,000 setups, `afa51d9` beside `5b8e880` on a quiet machine. The second commit has other changes too.

| | `afa51d9` | `5b8e880` |
| --- | --- | --- |
| Restart, s | 1.95, 1.82, 1.42 | 1.70, 1.96, 1.55 |
| Catch-up from an empty disk, s | 2.95, 3.27, 2.88 | 3.02, 3.53, 2.76 |
| List the charges, s | 0.74, 0.67, 0.57 | 0.64, 0.63, 0.64 |
| List the decisions, s | 0.53, 0.47, 0.41 | 0.42, 0.46, 0.48 |
| List the allocations, s | 0.69, 0.85, 0.66 | 0.61, 0.75, 0.64 |
| Reconcile, s | 1.78, 2.08, 1.87 | 1.88, 2.21, 1.91 |
| 1,000 releases on 8 connections, s | 1.30, 1.41, 1.46 | **1.90, 1.97, 1.71** |
| Store at the origin after the burst, bytes per setup | 323, 319, 322 | 396, 396, 396 |
| At the destination | 197, 198, 198 | 216, 215, 216 |

Releases miss the limit of 1.25 times. On an overloaded machine they took 3.8, 9.2 and 14.3 s instead of 2.4 to 2.6. I suspected that a lookup now waits for up to three
background reads in turn. But a ledger that was wholly in memory took 8.4 s too, and with `maxEntryIntervalMs=0` the times were 3.0, 4.9 and 5.1 s against 2.4, 3.7 and 4.0.
So pacing explains the large factors. The remaining 1.3 times was not isolated; the code of releases changed as well.

After an idle merge, the stores had 197 to 212 and 132 to 135 bytes per setup, in 4 to 8 files instead of 18 to 35.

At 800,000 setups the runs on the quiet machine exceeded their timeout. This is **one** pair on the overloaded machine, whose phases did not coincide:

| | `afa51d9` | Ledger |
| --- | --- | --- |
| Restart; catch-up, s | 3.7; 65.6 | 4.2; 12.1 |
| List the charges; decisions; allocations, s | 5.2; 3.6; 6.8 | 5.3; 4.0; 5.4 |
| Reconcile, s | 3.4 | **4.8** |
| 1,000 releases with default pacing, s | 1.8 | **24.6** |
| Bytes per setup after the burst: origin; destination | 319; 206 | **410; 274** |
| When idle | 317; 207 | 212; 110 |
| Files when idle | 194; 169 | 7; 10 |

Three later pairs on idle machines, at `730383d`, did not repeat the 24.6 s. The releases took 2.58, 2.14 and 2.87 s, against 2.14, 1.87 and 2.73 s on `afa51d9`.
docs/reference/performance.md has their other figures.

## Faults


- **Power loss.** `acceptance.power_loss` shuts an ext4 file system down without flushing it, under all twelve nodes, with buffered I/O. After five losses the
  history of 3,502 requests kept every promise. The control without syncs failed after one loss: a request got no final answer within 90 s. A first run reported
  overbooked samples, with a checker that still counted a committed replacement twice; `5b9d2d9` had corrected it.
- **The damage test first got a correct answer from the damaged node.** Loading the state had left the block in RocksDB's cache. Loading now bypasses the cache.
- **Native images halted at the merger's first check**, because RocksDB returns its metadata in arrays whose types the image did not declare.
- **A neighbour's bytes reach the index.** A first version threw on a malformed attempt, and a dishonest origin can repeat a sequence number. The second such commit gets a row.

## Buckets and their summaries

An index stores the entries of 512 consecutive numbers as one value, a *bucket*. The latest buckets stay in memory, so a leader knows without a read that an
attempt is new. Each bucket of charges has a summary with its latest end time and hashes of each charge's reservation ID and neighbours. A scan for live allocations skips
the buckets that have ended, a termination finds its reservation by the hashes, and a neighbour's [recovery](scan-start.md) its border.

The last block, the changed buckets and the addresses of the unresolved holds are written once for each batch, and before a snapshot is taken for a reader.

## Merging the files

Each flush writes its blocks to one small file, compressed with LZ4. Once the store has written no batch for
10 s and four such files exist, a background thread merges them into files of 32 MiB or more. A store that is never idle starts to merge at 256 files.
However many files a store has, it keeps about 32 of them open.
