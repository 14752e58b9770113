# The final figures of 0.5.0

The runs used three new virtual machines in turn, one for each of `cf57fd2a`, `ddb3af2c` and `20c7787c`. Each had 32 AMD EPYC vCPUs and 128 GiB, and ran nothing else. Their hosts had other tenants.
*Steal* is the mean number of cores that the host withheld during a whole script. The builds were `./bwbroker cluster compile` on Temurin 25. Each script followed a `sync` and a pause of 3 s, without a warm-up run.

## Beside the previous release

Each of three rounds ran `scripts/bench-kickoff kill` of `4c695a28` and of `20c7787c`, then `scripts/bench-capacity` of both, then the baselines. Every request was confirmed, and the only elections were the three provoked ones of each `kill`.
The audits of `bench-kickoff` were clean, with 169,742 reservations each. `bench-capacity` does not audit.

| | `4c695a28` | `20c7787c` | `4c695a28` | `20c7787c` | `4c695a28` | `20c7787c` |
| --- | --- | --- | --- | --- | --- | --- |
| `bench-kickoff`: steal | **5.4** | 0.04 | 0.01 | 0.07 | 0.00 | 0.00 |
| Start, s | 4.7 | 4.6 | 4.8 | 4.3 | 4.6 | 3.8 |
| First burst: p99, ms | 158.5 | 81.9 | 63.3 | 73.9 | 63.2 | 49.8 |
| Kickoff: p50, ms | 105.9 | 20.3 | 30.9 | 20.6 | 30.2 | 18.9 |
| p99, ms | 270.8 | 35.9 | 41.2 | 32.7 | 37.0 | 25.4 |
| Slowest, ms | 447.5 | 63.1 | 51.8 | 59.7 | 48.5 | 40.5 |
| Cores | 12.5 | 11.9 | 10.3 | 12.1 | 9.5 | 10.8 |
| PSS, MiB | 15,421 | 14,225 | 15,354 | 14,181 | 15,294 | 14,211 |
| Three leaders killed: p99; slowest, ms | 58.3; 93.7 | 42.0; 95.0 | 47.3; 91.7 | 42.8; 71.4 | 47.0; 90.3 | 36.1; 80.7 |
| `bench-capacity`: steal | 0.07 | 0.02 | 0.13 | 0.06 | **1.35** | 0.41 |
| Kickoff of 8 s: p99, ms; cores | 42.5; 10.6 | 32.3; 11.8 | 43.9; 10.9 | 30.4; 11.9 | 44.7; 11.1 | 51.2; 12.9 |
| Capacity, setups/s | 20,845 | 24,221 | 23,034 | 23,999 | 19,943 | 20,463 |
| CPU per setup then, µs | 1,039 | 859 | 921 | 870 | 1,011 | 976 |
| p99 at 18,000/s, ms | 212 | | 236 | | **281** | |
| 22,500/s | 201 | 112 | 121 | 114 | | 134 |
| 27,000/s | **5,067** | 153 | **6,939** | 146 | | 163 |
| 30,000/s | | 163 | | 174 | | 171 |
| 33,750/s | | 233 | | **386** | | **663** |

- **The kickoff misses its targets.** The medians' ratio is 0.79 for the p99, against 0.6, and 1.16 for the cores, against 1. The two pairs without steal have 0.79 and 0.69 for the p99. In one kickoff of 8 s, with steal, the p99 was worse than the previous release's.
- **30,000/s held in every run,** which is 1.33 times the previous release's 22,500/s, against a target of 1.5. The third run of `4c695a28` stopped at its first rate.
- Each commit used its own generator and routes, and the routes' share of the gain was not separated.

## Baselines

`92ab653` ran as JVMs: a burst of 4 s, a preload of 68,000, the kickoff, and then each rate for 30 s on the same federation. The etcd peer is 60 clusters of etcd 3.5 with 240 members, mutual TLS and fsync.
One driver makes two rounds of writes in the domains of each path, with group commit every 20 ms in the kickoff and 30 ms after it. Its rates followed each other on the same clusters. There was no time for its third run.

| | `92ab653` | etcd | `92ab653` | etcd | `92ab653` |
| --- | --- | --- | --- | --- | --- |
| Steal | 0.12 | 0.05 | 0.01 | 0.01 | 0.10 |
| Kickoff: p50; p99, ms | 30.6; 51.4 | 41.2; 58.4 | 29.3; 45.7 | 40.9; 62.5 | 31.7; 52.6 |
| Cores, without the generator | 21.2 | 13.9 | 21.8 | 13.8 | 21.6 |
| p99 at 4,500/s, ms | 100 | | 117 | | 103 |
| 6,000/s | 209 | | **270** | | **252** |
| 7,500/s | **530** | | | | |
| 15,000/s | | 206 | | **326** | |
| 22,500/s | | **7,956** | | **5,643** | |

## Final whistle

No run of `scripts/bench-whistle` had a refusal, an error or an unprovoked election. Each audit was clean, with 242,748 reservations. At `20c7787c` the kill came about 9 s into the burst of 20 s.

| Commit | Leaders killed | Steal | Setups: p50; p99; slowest, ms | Revisions | Releases | Cores |
| --- | --- | --- | --- | --- | --- | --- |
| `ddb3af2c` | 3 | 0.21 | 106; 213; 362 | 196; 336; 459 | 184; 317; 492 | 22.4 |
| `ddb3af2c` | 0 | 0.39 | 113; 287; 512 | 208; 457; 672 | 196; 397; 614 | 23.2 |
| `20c7787c` | 0 | 0.31 | 115; 218; 350 | 212; 350; 516 | 201; 330; 485 | 23.4 |
| `20c7787c` | 3 | 0.18 | 114; 297; 623 | 209; 469; 713 | 197; 408; 639 | 22.4 |

The setups missed 150 ms in every run, and the releases met 500 ms.

## Other benchmarks

Each row is one run. No run had a refusal, an error or an unprovoked election, and each audit was clean, unless its row says so.

### Overload

| Command | Commit | Steal | Closed loops, calls/s | Offered; goodput, calls/s | Setups' p99, s | Second customer's p99, s | 202; 429; 503; resent | Elections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `bench-overload 2 30 all`, the machine's first run | `cf57fd2a` | 0.07 | 4,900 | 9,800; 6,431 (131%) | 36 | 1.4 | 7,266; 233,551; 198; not counted | **2** |
| The same | `ddb3af2c` | 0.57 | 6,084, 4,362, 5,799, 4,441 | 12,168; 5,945 (97%) | 52 | 1.2 | 31,794; 651,140; 257; 101,889 | **2** |
| The same, on the idle development machine, unaudited | `20c7787c` | | 8,157 | 88% | | | | **2** |
| `bench-overload 2 30 setups` | `ddb3af2c` | 0.18 | 32,823, 16,818, 33,415 | 66,830; 28,203 (84%) | 57 | 0.9 | 5,360; 2,371,560; 0; 68,225 | 0 |
| `NODE_CPUS=0-2 bench-overload 10 30 all medium`, on the busy development machine, as images | `20c7787c` | | 894 | **55%** | Slowest call: 545 | 1.8 | | 0 |
| The same as JVMs, at a load average of up to 192 | `20c7787c` | | 456, 555, 598 | 5,980; 324 (**54%**) | 413 | 3.6 | 31,966; 2,138,455; 259,626; 2,740,407 | **1** |

- The 131% shows that a single closed loop underestimates the capacity. The script takes the best of four since `7512534b`.
- The elections have [a likely cause](../decisions/busy-leader.md#young-collections).
- **`NODE_CPUS=0-2 bench-overload 10 30 all medium` did not finish at `cf57fd2a`.** At our timeout of 660 s, 456 s into the burst, one of 242,930 calls was still open, none was refused, and the p99 was 346 s.
  We did not record how long that call had been the only one, and its cause is unknown. Its deadline of 660 s had not expired. Both runs at `20c7787c` answered every call.

### Calls

`scripts/bench-calls` at `ddb3af2c` (steal 0.17) sent 3,000 calls/s of each kind for 5 s.

| Call | CPU, µs | In setups | p50; p99, ms |
| --- | --- | --- | --- |
| Setup | 3,753 | 1 | 21; 48 |
| Quote | 1,678 | 0.45 | 6; 14 |
| Read | 1,040 | 0.28 | 2; 11 |
| Release | 3,690 | 0.98 | 62; 115 |
| Extension | 5,801 | 1.55 | 41; 73 |
| Replacement | 7,227 | 1.93 | 237; 565 |
| Group | 6,363 | 1.70 | 71; 144 |
| Backup | 6,474 | 1.73 | 89; 170 |
| Protected feed: extension | 6,867 | 1.83 | 109; 220 |
| Protected feed: release | 6,914 | 1.84 | 158; 334 |
| Protected feed: resize, with a goodput of 1,431/s | 15,231 | 4.06 | 2,359; 7,274 |

At this rate a setup's cost includes much fixed cost of entries, and the kinds that use 20 cores batch more. So these ratios are probably lower than those at the capacity.

### Distance and data centres

| Case | Commit | Steal | p50; p99; slowest, ms | Cores | Elections |
| --- | --- | --- | --- | --- | --- |
| `bench-distance`, the machine's first run | `ddb3af2c` | 0.23 | 379; 885; 958 | 4.0 | 0 |
| `bench-distance` | `20c7787c` | 0.00 | 207; 672; 766 | 4.2 | 0 |
| `bench-sites`: first burst | `cf57fd2a` | **8.6** | 279; 469; 578 | 12.1 | 0 |
| `kickoff` | | | 172; 283; 365 | 13.2 | 0 |
| `lost` | | | 266; 1,163; 1,671 | 13.8 | 116 |
| `isolated` | | | 291; 1,114; 2,023 | 13.9 | 96 |
| `bench-sites`: first burst | `ddb3af2c` | 0.02 | 81; 109; 127 | 11.7 | 0 |
| `kickoff` | | | 81; 90; 102 | 11.3 | 0 |

- Across 150 ms, the p99 of the first second was 946 ms in the first run and 750 ms in the other. From the third second on, both had 635 to 672 ms. The floor is 600 ms. `19d554c8` [had 737 ms](season-and-routes.md) in all.
- `19d554c8` had a p99 of 179 ms with nodes 20 ms apart, in a run that waited for its host. We did not separate the host from the code.
- The elections of `lost` and `isolated` include the returns to the preferred leaders. The script does not check that each was provoked.

### Gateway, routes and a rolling restart

`scripts/bench-gateway jelvane 3000 10` alternates direct bursts and bursts through the gateway.

| Commit | Steal | p99 of four pairs, direct; gateway, ms | p50, ms | Gateway's CPU, s | Its resident size, MiB |
| --- | --- | --- | --- | --- | --- |
| `ddb3af2c` | **2.6** | (57; 56), (53; 58), (62; 57), (45; 38) | (23; 27), (22; 33), (33; 27), (24; 21) | 144 | 909 |

- At `ddb3af2c` the direct p99 varied by 17 ms, so that run cannot resolve a difference of 5 ms.
- `bench-routes` at `ddb3af2c` (steal 0.06): 60,429 feeds paid 0.03% more than the cheapest shortest routes with capacity, and 4.63% more than those of an empty network. 39 links filled, and 0.75% of the feeds were refused on an earlier route. The p99 was 45 ms.
- `bench-restart` at `ddb3af2c` (steal 0.17): the p99 was 51 ms, and 130, 39, 30, 49, 29 and 27 ms in the first seconds.

### Cable cut

`scripts/bench-cable-cut` at `ddb3af2c` (steal 0.77) **missed all three targets.** The only elections were the three provoked ones.

| | Median, s | Last, s | Target, s | Last at `19d554c8`, s |
| --- | --- | --- | --- | --- |
| 5,000 running feeds impaired | 2.20 | 3.96 | | 2.63 |
| Running feeds restored | 5.66 | **9.24** | 5 | 9.49 |
| 100,000 future feeds impaired | 13.87 | 46.27 | | 42.53 |
| Future feeds restored | 51.49 | **89.58** | 60 | 180.47 |
| The kickoff's requests | 0.104 | **36.0** | 2 | 37.6 |

- The kickoff's p99 by second, in ms: 32, 27, 2,769, 3,064, 2,343, 1,581, 844, 264, 219, 172, 224, 5,669, and then from 34,603 down to 15,663. Its goodput was 1,883/s on 21.6 cores.
  So [the changes to the reroutes](../decisions/cable-cut.md) halved the time of the future feeds, but **did not remove the delay of the setups** that begins 10 s after the cut.
- All 105,000 feeds were restored. 2,332 reroutes were refused: 2,237 for `price`, 48 for `capacity`, 1 for `policy`, and **46 for `unreachable`,** which `19d554c8` did not have. We did not check whether the killed leaders explain those.
- The audit of 2,308,924 reservations took 86 s.

### Five million reservations

- `bench-audit` at `cf57fd2a` (steal 0.78) audited 5 million reservations and 22,363,277 charges in **252 s,** with 1,001 CPU seconds and a peak resident size of 3,525 MiB. `bench-long-life` was booking on the same machine.
- That run of `bench-long-life --calendar`, on JVMs, had not finished booking at our timeout of 860 s.
- At `20c7787c` it ran as images on the development machine, at a load average of about 100 during the restarts. It booked 6,256 reservations/s. The three restarts took 3.95, 4.31 and 4.49 s.
  The backup of 4,736 MiB took 304 s, and its restore 205 s.

## Failed runs

- Two builds between `c4332e63` and `ddb3af2c` failed: the gateway had added two Netty modules to `lib/`, and the image's builder was given their metadata but not their jars. `ddb3af2c` takes the metadata from the node's class path.
- A rehearsal of the baselines lost 9 to 14 cores to the host. `92ab653` had a p99 of 513 ms at 3,000/s, and of 1.5 to 3.4 s from 4,500 to 15,000/s. etcd had 232 ms at 3,000/s, and 223 ms at 10,000/s for 5 s.
