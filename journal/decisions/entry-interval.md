# The entry interval, and the second after a peak

Commits `ab767f2` and `b44aa85`. Full federation, 3,000 setups/s, the second burst after the preload, quiet runs.

| Interval | p99, ms | Cores |
| --- | --- | --- |
| 10 ms | 48, 52, 62 | 22 |
| **15 ms** | 44, 45, 46 | 17.5 to 18 |
| 20 ms | 54, 55, 57 | 16 to 17 |

With every interval the first burst had a p99 of 70 to 94 ms, all of it from its first second. I suspected the generator's collections, which its log
excluded, and the origin's windows, whose earlier reset changed nothing. The pacer's mean wait covers 64 syncs, so after the preload it should keep the
interval at 40 ms for seconds, which fits the figure. It is now forgotten after a gap. The last benchmark ran without that commit by mistake, so
the explanation is unconfirmed.
