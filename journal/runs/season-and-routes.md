# Kickoff, distance, routes, gateway and a cable cut on a quiet machine

`77fd7ede` and `19d554c8` ran alternately, three runs each without a warm-up run, on a quiet 32-vCPU machine (AMD EPYC, 128 GiB) whose host had other tenants.
Each was built with `./bwbroker cluster compile` on Temurin 25 (237 and 256 s). Every run began with the kickoff, after a pause of 5 s. The other benchmarks ran once, on `19d554c8`, after it.
Each command ran as `timeout -s INT -k 25 TIMEOUT COMMAND`, with its own `TMPDIR`.

| Run | Command | Timeout, s | Duration, s | Exit code |
| --- | --- | --- | --- | --- |
| All | `scripts/bench-kickoff` | 150 | 62 to 75 | 0 |
| 1 | `scripts/bench-sites jelvane 3000 kickoff lost isolated` | 240 | 59 | **127** |
| 1 | `scripts/bench-distance` | 100 | 45 | 0 |
| 1 | `scripts/bench-gateway jelvane 3000 10` | 200 | 139 | 0 |
| 1 | `scripts/bench-routes` | 200 | 79 | 0 |
| 1 | The sold-out search, whose script is not in the repository | 200 | 18 | 0 |
| 2 | `scripts/bench-cable-cut` | 540 | 514 | 0 |
| 3 | `scripts/bench-audit` | 480 | 483 | **124** |
| 3 | `scripts/bench-long-life --calendar` | About 245, the rest of the run | 247 | **124** |

## Kickoff

The preset `jelvane` ran as 240 native images, with 80,000 reservations booked, at 3,000 setups/s for 20 s. No run had a refusal or an election, and each audit was clean, with 139,769 reservations and 703,882 charges.
The columns are in the order of the runs.

| | `77fd7ede` | `19d554c8` | `77fd7ede` | `19d554c8` | `77fd7ede` | `19d554c8` |
| --- | --- | --- | --- | --- | --- | --- |
| p50, ms | 21.4 | 20.8 | 20.6 | 19.2 | 20.2 | 19.0 |
| p99, ms | 46.8 | 36.9 | 30.7 | 25.3 | 27.6 | 24.8 |
| Slowest, ms | 70.4 | 55.8 | 52.4 | 44.8 | 41.4 | 59.9 |
| Cores | 12.2 | 11.8 | 12.0 | 10.9 | 12.2 | 10.8 |
| PSS of all nodes, MiB | 14,431 | 14,058 | 14,262 | 14,074 | 14,294 | 14,066 |
| Start, s | 4.5 | 4.8 | 4.0 | 4.1 | 4.0 | 4.0 |
| First burst: p50; p99, ms | 71.0; 148.6 | 24.0; 84.8 | 20.3; 63.0 | 20.3; 65.6 | 20.8; 66.6 | 21.0; 57.9 |
| Wait for the host's processors in the whole run, s | **112** | **377** | 3 | 26 | 2 | **324** |
| Duration of the whole run, s | 80 | 417 | 72 | 582 | 71 | 799 |

- The median p99 fell from 30.7 to 25.3 ms (0.82), and the median cores from 12.2 to 10.9. The ranges of the p99 overlap; those of the cores do not. The commits choose routes differently, and that share of the gain was not separated.
- The first pair was the slowest. It waited for the host, as did the last run, and the waits cannot be assigned to single benchmarks. So all figures of runs 1 and 3 may include them.
- `4c695a28` did not run. Against its [earlier 38.0 ms and 9.9 cores](speed-of-0.5.0.md), from another machine, the ratios are 0.67 and 1.10. The targets are 0.6 and 1.

## Data centres and distance

All bursts had 3,000 setups/s, and no refusal, error or election.

| | p50, ms | p99, ms | Slowest, ms | Cores | Target for the p99 |
| --- | --- | --- | --- | --- | --- |
| Nodes 20 ms apart, first burst | 128 | 170 | 200 | 13.7 | |
| Nodes 20 ms apart, kickoff | 132 | 179 | 233 | 13.8 | 150 ms: **missed** |
| Half of the setups across 150 ms | 228 | 737 | 827 | 4.2 | 1.25 times the floor of 600 ms: met, 1.23 |

- `bench-sites` ended with `nft: command not found`. The cases `lost` and `isolated` have no result, and its audit did not run.
- Across 150 ms, the p99 was 815 ms in the first second, 668 in the second, and 635 to 651 after that. The audit was clean.

## Gateway

Each burst had 3,000 setups/s for 10 s. There was no refusal or error, and no election in the direct bursts; the script counts none through the gateway. The audit was clean.

| Pair | Direct: p50; p99; slowest, ms | Gateway: p50; p99; slowest, ms | Added to the p99, ms | Nodes' cores: direct; gateway |
| --- | --- | --- | --- | --- |
| 0, with the gateway's compilation | 21; 37; 76 | 25; 100; 188 | 63 | 12.2; 11.8 |
| 1 | 21; 28; 51 | 23; 38; 67 | 10 | 12.4; 12.7 |
| 2 | 21; 31; 60 | 22; 32; 52 | 1 | 12.4; 12.5 |
| 3 | 20; 28; 42 | 21; 38; 92 | 10 | 11.4; 11.6 |

**The target of 5 ms was met in one of the three warm pairs.** The gateway used 172 CPU seconds in all, and ended with 2,588 MiB resident.

## Routes

- 60,429 feeds paid **0.06%** more than the cheapest shortest routes that still had capacity, and **4.63%** more than those of an empty network. The target is 1%. The mean price was 137,655,968 micros, 38 links filled, and 0.80% of the feeds were refused on an earlier route.
  The p50 was 20 ms, the p99 29 ms and the slowest request 70 ms, on 11.5 cores. There was no refusal or election, and the audit was clean.
- Among 300 single-node domains whose four backbones were sold out, a refusal took 4.22 ms of CPU time and a setup 1.43 ms: **2.95 setups,** against a limit of 10. All 400 refusals had the reason `capacity`, and the slowest took 214 ms.

## Cable cut

At full size, ten links failed 2 s into a kickoff of 30 s, with 2 million other reservations booked, and three leaders were killed. **All three targets were missed.**

| | Median, s | Last, s | Target, s |
| --- | --- | --- | --- |
| 5,000 running feeds impaired | 1.10 | 2.63 | |
| Running feeds restored | 5.16 | **9.49** | 5 |
| 100,000 future feeds impaired | 14.84 | 42.53 | |
| Future feeds restored | 57.03 | **180.47** | 60 |
| The kickoff's requests | 0.154 | **37.6** | 2 |

- The kickoff's p99 was 27.0 s and its goodput 1,778/s. The nodes used 23.5 cores, and their resident sizes added up to 64,664 MiB. Every request was confirmed, and the only elections were the three provoked ones.
- Its p99 by second, in ms: 31, 27, 1,802, 2,163, 1,614, 909, 410, 232, 309, 217, 447, 293, and then between 19,399 and 35,389 in each of the last 18 seconds.
  So the long delays began about 10 s after the cut, after the last running feed was restored. Their cause was not identified.
- The last feed of both kinds belonged to `d35`, the busiest of 26 origins (18,750 future feeds), whose leader was one of those killed.
- Every one of these feeds was restored. 2,284 reroutes were refused: 2,256 for `price`, 26 for `capacity` and 2 for `policy`. That includes those of preloaded feeds, which allow no higher price.
- The audit was clean. It took 121.8 s for 2,308,586 confirmed reservations and 11,682,728 charges in 60 domains.

## Without a result

- `bench-audit` had booked its 5 million reservations, and was auditing them when its timeout expired. The time of each phase and the audit's memory are unknown.
- `bench-long-life --calendar` had not finished booking when its timeout expired, so no restart, backup or restore was measured.

## The sold-out search, later

At `070c69cb`, on the idle development machine, a refusal among 300 domains took 19.9 ms of CPU time: **27.8 setups, above the limit of 10** (one run). The likely cause is `1a5f44c9`, which
shares a refusal only with requests that reach its relays, and searches again for each refusal that it adopts. The simulation confirmed that, and [one search now replays them all](../decisions/route-prices.md#full-links).

With that change, on the native image and at a load average of 78 to 132, a refusal cost **4.70, 5.61, 4.35 and 4.88 setups** (5.2 to 7.6 ms against 1.1 to 1.4 ms). All had the reason `capacity`.
`cf57fd2a` ran just before the last of these, and cost 19.8 setups (24.3 ms against 1.23 ms).

## Why a kickoff pays 4.6% more than on an empty network

Another run of `scripts/bench-routes` with that change paid 4.63% more than on an empty network, and 0.02% more than on the routes with capacity. 39 links filled, 8 of them before the burst. The machine was loaded, so its latencies say nothing.
Its history was replayed with unlimited capacity on all other links.

| Feeds | Count | Share of the 4.63% |
| --- | --- | --- |
| Paid the optimum of an empty network | 29,676 | 0 |
| Found that optimum full, and paid the optimum of the remaining routes | 30,467 | 4.59 |
| Found it full, and paid more than that | 193 | 0.03 |
| Paid more although it had capacity | 93 | 0.01 |

No feed paid less than the replay's optimum. The replay books in the order of sending, which can differ from that of admission.
