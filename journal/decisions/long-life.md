# Long life: 2 million requests in one domain

## Method

`scripts/bench-long-life` runs two domains of three nodes and the load generator on one machine. Every reservation starts
now, so all stay inside the calendar horizon and a restart must read every allocation. Each run below had a virtual machine
to itself: 8 AMD EPYC vCPUs, 32 GiB, ext4 on a loop device. The machines differed in speed by up to 2x, so compare
columns only for their shape. Each column is one run.

A *pause* is the slowest answer to `GET /v1/status`, which the leader's state thread serves and the script calls every 5 ms.

| | e710115 | e710115 with C2 | db43d51 with `HeapTrimmer` |
| --- | --- | --- | --- |
| Leader's heap after a full collection at 0.5, 1, 1.5 and 2 million, MiB | 15, 21, 14, 19 | 13, 15, 20, 18 | 14, 31, 17, 13 |
| Its resident memory then, MiB | 225, 228, 233, 241 | 275, 282, 285, 290 | 217, 257, 228, 234 |
| Peak resident memory of the origin's nodes, MiB | not recorded | not recorded | 648, 653, 659, 664 |
| Data directory at 2 million, MiB | 576 | 592 | 592 |
| Longest pause, saturated by 2,000 open requests | 446 ms | 537 ms | 427 ms |
| Longest pause at 3,000 setups/s, after 2 million | 40 ms in 30 s | 12 ms in 30 s | 36 ms in 90 s |
| p99 of those setups | 99 ms | 30 ms | 48 ms |
| SIGKILL of all three nodes until the oldest ID returns its outcome | 6.4 s | 5.4 s | 7.1 s |
| A wiped follower is ready | 51 s | 55 s | 70 s |
| p99 of the 3,000 setups/s meanwhile | 124 ms | 618 ms | 160 ms |
| Rows in each listing, and shared charges | 2.18 million | 2.18 million | 2.54 million |
| Listing charges, decisions, allocations, s | 9.5, 8.1, 9.3 | 8.1, 8.9, 11.3 | 15.9, 15.6, 21.1 |
| `bwbroker reconcile`, with its JVM start | 3.6 s | 4.5 s | 6.6 s |

No election took place while pauses were measured. The listings and the reconciliation ran with the formerly wiped node as
leader. In the first two runs the load ended after 30 s, before the recovery did, so the script's default is now 90 s; the
third recovery was under load throughout.

- The live heap is flat. Resident memory after a collection grows by about 10 MiB per million requests, which is the
  order of the Bloom filters and indexes that stay in memory.
- The pauses under saturation include queueing behind the open requests, and full collections of 150 to 275 ms.
- A restart scans the allocations that have not ended, so it is linear in their number. By extrapolation it passes 10 s at
  3 to 4 million of them on these machines. Ended reservations are not read.
- The closed-loop rate fell from 8,100 to 5,600 setups/s over the third run. Another run held 4,600/s throughout. The cause
  was not isolated; compaction used about as much CPU as the state thread.
- A recovery is not free: p99 rose by 1.25x to 20x, on a machine whose 8 cores and one disk all six nodes share.

## Defect: every node grew to its maximum heap

The heap after a collection was flat, but `top` showed nodes at 480 to 700 MiB. The GC log explained it:
`Pause Full 507M->24M`. We had assumed that the serial collector runs a full collection before it grows the old generation.
In JDK 25 a young collection grows it, up to `-Xmx`. Buffered store writes and open requests survive one young collection,
so garbage is promoted steadily, and 240 nodes would in time need 120 GiB of heap. Short benchmarks do not show this.

| Option | Result |
| --- | --- |
| A smaller `-Xmx` | Not run. It would turn the buffers of an overloaded node into an `OutOfMemoryError`. |
| Collect at 40 MiB of garbage when idle, and at 128 MiB under load | Peak resident memory 343 to 367 MiB over 2 million saturated requests. But each collection still took 80 to 170 ms, and they were three times as frequent, so one would fall into many bursts of a hot domain. |
| Collect at 40 MiB, when idle or after two minutes of load (chosen, `HeapTrimmer`) | A burst of under two minutes gets no additional pause. The many lightly loaded nodes stay small. A saturated node still reaches `-Xmx`, as the table above shows. |

Two `small` federations ran side by side for 400 s at 1,000 setups/s, on 32 vCPUs that other work also used:

```sh
BWBROKER_NODE_OPTS=-Dbwbroker.trimHeap=false ./bwbroker cluster up --dir DIR --preset small   # and =true
./bwbroker bench --dir DIR --rate 1000 --duration 400 --scale 0.001
```

| | Mean resident MiB at 104, 208, 312 and 416 s | Largest node | p50 | p99 | Slowest |
| --- | --- | --- | --- | --- | --- |
| Without | 171, 203, 235, 265 | 359 MiB | 15.3 ms | 109 ms | 639 ms |
| With | 171, 181, 190, 193 | 218 MiB | 15.4 ms | 184 ms | 839 ms |

The cost is the higher p99 under load that lasts for minutes; this is a single pair of runs on a noisy machine. Memory that
grows until the machine kills nodes is the worse failure. `bwbroker node` uses G1 and leaves the trimmer off.
