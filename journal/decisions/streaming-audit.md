# The audit joins its listings on disk

## Problem

The audit kept every origin's record and all of one domain's records in memory. It took 81 s for 690,000 reservations, and gave no
result in 200 s for 3 million with a heap of 26 GiB. So the largest runs were not audited.

## Options

| Option | Verdict |
| --- | --- |
| Keep a few flags for each hop in memory, and compare each line as it arrives | Not built. It needs about 300 bytes for each reservation, and a second form of every check for the lines that do not match. |
| Merge the listings in order | They have different orders: by ID, by sequence number and by end time. |
| Partition all lines by a hash of the reservation ID into 251 temporary files, and run the old checks on one partition at a time | Chosen. No check changed, and a client history is partitioned the same way. |

The capacity checks need all loads of a link together. They now sum the changes by link and second, in 8 bytes a slot. Only a link whose sum
exceeds its capacity is read again with its reservation IDs, because a release during the audit or a replacement may explain that.

## Measurements

1 million reservations with distinct times and 4.5 million charges, 12 domains, on 32 vCPUs with a load average of 30 to 40. Single runs.

| Step | Time, s | CPU, s | Peak resident size, GiB |
| --- | --- | --- | --- |
| Partitions | 154 | 1,400 | |
| The client parses a listing from its bytes | 41 | 186 | |
| `Instant.parse` replaced by the library ITU | 40 | 158 | |
| That reverted; sums added once for each partition; the parallel collector with a young generation of 1 GiB | 44 | 167 (user) | 6.5 |
| 8 bytes a slot; G1 with a small initial heap and `GCTimeRatio=2` | 33 | 156 (user) | 10.9 |
| The parallel collector with `-Xmx2g` | 71 | 198 (user) | 2.2 |

- Wrong guess: the first run's time was in the price check. 92% of the samples were in `BufferedReader.readLine` itself. Why it was that slow is not known.
- ITU saved a seventh of the CPU time, but would have added a dependency to the published client.
- Wrong guess: the resident size was live data. After a full collection at most 455 MiB were in use. No collector option short of `-Xmx` kept the heap near that, so the
  launcher sets 3 GiB.
- The busiest origin's listing is one sequence of pages, and takes a third of the time. The domains' listings must follow it.

`scripts/bench-audit` repeats the run at any size.
