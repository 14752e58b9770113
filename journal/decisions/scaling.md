# CPU per setup at ten times the domains or reservations

## Problem

A domain's cost should follow its own traffic, not the size of the federation. Only routing and the directory see that
size.

## Method

`ScalingBenchmark` runs the production brokers, one node a domain, on one thread in virtual time, and reads that thread's
CPU time. Both sizes have 6.7 links a domain, shortest paths of four domains, 50 setups/s a domain and 30,000 setups.
The figure is the sum over the path. It includes the harness (scheduler, in-memory store, recording of writes) and omits
sockets, Raft and garbage collection, so only the ratio means something.

Commit `d6b572f`, on an otherwise idle virtual machine of 4 vCPUs. The benchmark's test method was called directly, which is what
`mvn -pl simulation -am test -Dtest=ScalingBenchmark -Dsurefire.failIfNoSpecifiedTests=false` runs. All 30,000 setups of each run were confirmed.
Round 0 includes JIT warm-up, so the ratio is between the medians of rounds 1 to 3.

| Workload | CPU us per setup at 60 domains, rounds 0 to 3 | At 600 domains | Ratio |
| --- | --- | --- | --- |
| DIRECT | 436, 289, 224, 283 | 428, 445, 398, 381 | 1.4 |
| CRANKBACK | 328, 236, 272, 211 | 481, 417, 480, 451 | 1.9 |
| PROTECTABLE | 303, 283, 279, 290 | 620, 637, 753, 630 | 2.3 |

## Result

- **A setup whose first route has room costs 1.4 times as much at 600 domains.** An earlier, incomplete run on a machine with a load
  average above 100 had shown no difference (548 and 600 us against 530 and 604), and we wrongly took that as the result.
  The route is drawn from a tree that the origin computes once per configuration, so no search is involved. JFR, in separate
  processes (279 to 437 us against 390 to 580), has map lookups and the harness's queue on top, and no routing method among the
  first 17. One thread runs all 600 brokers there, so cache misses are the probable cause, which separate machines would not
  share. We did not count them.
- A `protectable` request costs 2.3 times as much. It needs a breadth-first search of the directory. The search
  stops at the destination, but a diverse route is longer in the larger graph, so it visits more of it.
- Crankback uses the same search. Its rows are not comparable, because the larger run rerouted three times as often (0.15 against
  0.05 per setup). Probably each origin there makes too few requests to have learned which links are full.
- Loading the directory grows with its size: about 0.2 against 2 ms a node.

Nothing was changed. A bidirectional search is the next step if protectable requests or crankback come to dominate.

## Ten times the active reservations

Commit `d6b572f`, the preset `jelvane` as real processes on the 18 machines of separate-machines.md, without added delay.

```sh
bwbroker bench --dir fed --scale 0.05 --preload 80000 --rate 3000,3000,3000 --duration 8 --history 1.ndjson
bwbroker bench --dir fed --scale 0.05 --seed 9 --preload 648000 --preload-concurrency 2000 --idle 3 \
    --rate 3000,3000,3000 --duration 8 --history 2.ndjson
bwbroker audit --dir fed --history 1.ndjson --history 2.ndjson
```

Each burst adds 24,000 reservations. CPU is the sum of all 240 nodes' times in `/proc`.

| Active before the first burst | CPU per setup in ms | p50 in ms | p99 in ms |
| --- | --- | --- | --- |
| 80,000 | 9.8, 9.3, 9.1 | 53.8, 53.7, 56.0 | 92, 89, 90 |
| 800,000 | 8.2, 8.8, 8.9 | 61.2, 59.2, 63.2 | 136, 93, 98 |

The CPU cost is flat, and the median p99 is 9% higher. The two sizes could not alternate, so the larger one had warmer JVMs, and its hub wrote fewer entries (61 to 85 a second
against about 250). The p99 of 136 ms comes from the first two seconds after the preload. Summed RSS was 42 GiB, against 34 GiB with 140,000 in another run.
The audit of all 872,414 reservations was clean.
