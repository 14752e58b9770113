# The final runs, at `87d2f4dd`

`scripts/bench-capacity` of `87d2f4dd` ran in both checkouts, in this order, on one virtual machine with 32 AMD EPYC cores. No run was discarded or repeated.
Every measured request was confirmed, and no kickoff or sustained rate caused an election. Steal time is the mean of a whole run.

| Run | Commit | Start, s | Kickoff p50 / p99, ms | Cores | PSS, MiB | Capacity, setups/s | Its p99, ms | CPU per setup, µs | Steal, cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `afa51d9` | 4.8 | 23.1 / 36.1 | 14.38 | 15,924 | 13,113 | 327 | 1,876 | 0.07 |
| 2 | `87d2f4dd` | 4.7 | 22.1 / 27.4 | 9.50 | 14,729 | 22,921 | 150 | 981 | 0.02 |
| 3 | `afa51d9` | 4.7 | 21.5 / 30.3 | 12.51 | 15,911 | 16,020 | 239 | 1,579 | 0.03 |
| 4 | `87d2f4dd` | 5.2 | 22.6 / 30.5 | 10.09 | 14,741 | 25,076 | 163 | 861 | 1.01 |
| 5 | `afa51d9` | 6.2 | 24.7 / 42.7 | 15.94 | 15,927 | 13,040 | 333 | 1,833 | 0.07 |
| 6 | `87d2f4dd` | 4.8 | 22.6 / 29.8 | 9.99 | 14,757 | 25,037 | 142 | 866 | 0.15 |

## Sustained rates

Each rate ran for 30 s on a new federation. A run ended at its first p99 of 250 ms or more, shown in bold.

| Run | Setups/s | p50, ms | p99, ms | Cores | Retries | PSS, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 10,000 | 43 | 82 | 24.42 | 0 | 17,945 |
| 1 | 12,500 | 65 | **268** | 24.69 | 0 | 19,391 |
| 2 | 22,500 | 63 | 117 | 20.67 | 0 | 29,225 |
| 2 | 26,000 | 73 | 118 | 21.65 | 0 | 31,792 |
| 2 | 30,000 | 87 | 157 | 22.62 | 0 | 34,936 |
| 2 | 35,000 | 106 | **472** | 23.49 | 0 | 38,619 |
| 3 | 10,000 | 42 | 95 | 24.10 | 0 | 17,893 |
| 3 | 12,500 | 71 | 147 | 24.38 | 0 | 19,321 |
| 3 | 15,000 | 143 | **606** | 25.13 | 0 | 22,866 |
| 4 | 22,500 | 62 | 91 | 20.67 | 0 | 29,263 |
| 4 | 26,000 | 71 | 109 | 21.45 | 0 | 32,067 |
| 4 | 30,000 | 1,795 | **35,226** | 17.78 | 683,483 | 20,840 |
| 5 | 10,000 | 53 | 112 | 23.55 | 0 | 18,047 |
| 5 | 12,500 | 79 | 179 | 24.25 | 0 | 19,568 |
| 5 | 15,000 | 263 | **11,158** | 22.97 | 47,853 | 22,072 |
| 6 | 22,500 | 67 | 162 | 20.83 | 0 | 29,386 |
| 6 | 26,000 | 72 | 103 | 21.44 | 0 | 31,891 |
| 6 | 30,000 | 83 | **314** | 21.93 | 0 | 34,648 |

Run 4 had both the p99 of 35 s and the most steal time. Steal time was not recorded per rate, so it is a suspected cause only. The lower PSS of that burst is unexplained.

## Planned and not run

These runs used all of the available time. The etcd peer, the skeleton, `scripts/bench-overload 3 10`, `scripts/bench-kickoff kill pause` and the scenarios
`frozen-cores`, `busy-machine`, `burst`, `origin-flood-3x` and `flood-10x` did not run.

## Figures of earlier commits

`git show 87d2f4dd:docs/reference/performance.md` has the figures for overload, failover, outages, schedules, stored history and bulk operations, to which other journal files refer.
These misses among them were not measured again.

| Commit | Measure | Result | Goal |
| --- | --- | --- | --- |
| `da63265` | A peak's duration, relative to what the capacity allows | 1.36 | 1.15 |
| `da63265` | A second customer's p99 during that peak | 1.4 s | 250 ms |
| `c418589` | Move 10,000 rows; release them | 19.7 s; 14.6 s | 10 s |
| `730383d` | A write-off of 800,000 feeds | One election in about 7 minutes | No election |
