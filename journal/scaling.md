# CPU per setup at 60 and 600 domains

## Problem

A domain's cost should follow its own traffic, not the size of the federation. Only routing and the directory see that
size.

## Method

`ScalingBenchmark` runs the production brokers, one node a domain, on one thread in virtual time, and reads that thread's
CPU time. Both sizes have 6.7 links a domain, shortest paths of four domains, 50 setups/s a domain and 30,000 setups.
The figure is the sum over the path. It includes the harness (scheduler, in-memory store, recording of writes) and omits
sockets, Raft and garbage collection, so only the ratio means something.

The machine's load average was above 100 on 32 cores, which inflates every figure. The run was stopped for lack of time,
before its four alternating rounds were complete. Round 0 includes JIT warm-up.

| Round | Workload | Domains | Confirmed | Reroutes per setup | CPU us per setup | Start-up CPU ms per domain |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | DIRECT | 60 | 30000 | 0.00 | 548 | 3.6 |
| 0 | DIRECT | 600 | 30000 | 0.00 | 530 | 2.3 |
| 0 | CRANKBACK | 60 | 30000 | 0.05 | 555 | 0.3 |
| 0 | CRANKBACK | 600 | 30000 | 0.15 | 757 | 3.1 |
| 0 | PROTECTABLE | 60 | 30000 | 0.00 | 562 | 0.2 |
| 0 | PROTECTABLE | 600 | 30000 | 0.00 | 987 | 3.1 |
| 1 | DIRECT | 60 | 30000 | 0.00 | 600 | 0.2 |
| 1 | DIRECT | 600 | 30000 | 0.00 | 604 | 3.3 |
| 1 | CRANKBACK | 60 | 30000 | 0.05 | 588 | 0.2 |
| 1 | CRANKBACK | 600 | 30000 | 0.15 | 540 | 1.9 |
| 1 | PROTECTABLE | 60 | 30000 | 0.00 | 563 | 0.3 |

## Result

- A setup whose first route has room costs the same at both sizes. Its route is drawn from a tree that the origin
  computes once per configuration.
- A `protectable` request cost 1.8 times as much at 600 domains, in one run; repeats of other rows differ by up to 40%.
  It needs a breadth-first search of the directory. The search
  stops at the destination, but a diverse route is longer in the larger graph, so it visits more of it.
- Crankback uses the same search. Its rows are not comparable, because the larger run rerouted three times as often.
  Probably each origin there makes too few requests to have learned which links are full.
- Loading the directory grows with its size: about 0.2 against 3 ms a node.

Nothing was changed. A bidirectional search is the next step if protectable requests or crankback come to dominate.
