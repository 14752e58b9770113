# The baseline

The baseline is commit `782e38d7ede153be3b5588d42c05b97a2e5cf3f1`: the first with the whole main job, its documents and a README, before
any tuning. It already has the direct-I/O log, lazy followers, early crankback and the AOT cache, which the design called for, so ratios
against it do not include their gains.

| Run | Start | Confirmed | p50 ms | p99 ms | Summed PSS | Summed RSS |
| --- | --- | --- | --- | --- | --- | --- |
| Busy host | 24.3 s | 86.9% | 466 | 12,870 | 19.4 GiB | 34.5 GiB |
| | 17.9 s | 100% | 157 | 298 | 18.1 GiB | 33.1 GiB |
| | 15.5 s | 100% | 118 | 236 | 18.0 GiB | 33.1 GiB |

The first run shows how close to collapse it was: 12 elections, and timeouts. overload.md and cold-start.md describe the cures.
