# The speed of 0.5.0

The preset `jelvane` ran as native images on a new virtual machine with 32 AMD EPYC cores and 128 GiB, which ran nothing else. Its host had other tenants.

## Kickoff, capacity and sustained rate

`4c695a28` ran `scripts/bench-capacity 22500`, and `bd11557f` ran `scripts/bench-capacity 33750`, alternately and without a warm-up run. Each run followed a pause of 20 s,
because [the disk slows down](../decisions/rate-collapse.md) after many new blocks. No request was unconfirmed, and there was no election. The columns are in the order of the runs.

| | `4c695a28` | `bd11557f` | `4c695a28` | `bd11557f` | `4c695a28` | `bd11557f` |
| --- | --- | --- | --- | --- | --- | --- |
| Steal time, cores | **3.18** | 0.02 | **4.91** | 0.01 | 0.01 | 0.03 |
| Wait for the host's processors, s | 345.8 | 2.4 | 512.0 | 1.3 | 1.8 | 2.7 |
| First start; second start, s | 6.1; 6.5 | 3.8; 4.4 | 6.6; 6.6 | 3.9; 3.9 | 4.6; 4.8 | 3.9; 4.3 |
| Kickoff p50, ms | 50.335 | 19.279 | 74.815 | 19.151 | 30.431 | 21.023 |
| Kickoff p99, ms | 84.607 | 24.735 | 133.119 | 24.175 | 37.855 | 29.551 |
| Kickoff cores | 13.65 | 11.64 | 13.47 | 11.06 | 9.77 | 12.65 |
| Kickoff PSS, MiB | 15,124 | 13,812 | 15,033 | 13,791 | 14,954 | 13,889 |
| Capacity, setups/s | 10,834 | 24,509 | 15,177 | 24,877 | 23,707 | 23,689 |
| CPU per setup at capacity, µs | 1,539 | 857 | 1,221 | 844 | 890 | 881 |
| p99 at capacity, ms | 453 | 128 | 242 | 119 | 126 | 168 |
| Sustained rate, setups/s | 22,500 | 33,750 | 22,500 | 33,750 | 22,500 | 33,750 |
| Sustained p50, ms | 177 | 145 | 205 | 116 | 76 | 117 |
| Sustained p99, ms | 2,363 | 10,617 | 1,595 | 835 | 368 | 1,390 |
| Sustained cores | 21.48 | 19.25 | 20.41 | 22.62 | 20.57 | 22.63 |
| Sustained retries | 5,964 | 50,097 | 0 | 0 | 0 | 0 |
| Sustained PSS, MiB | 30,166 | 23,897 | 29,464 | 34,472 | 29,736 | 33,756 |

- **The ratio of the kickoffs' median p99, 0.29, is no gain of the code,** because only runs of `4c695a28` lost cores to the host. Against its third run the ratio is 0.65 (0.64 to 0.78), on 1.19 times the cores (1.13 to 1.29).
  Both miss their targets, 0.6 and 1. That run agrees with three earlier ones on a quiet host: 38.0 ms (36.9 to 38.5), 9.9 cores (9.3 to 10.3) and 23,700/s (20,700 to 23,900).
- 33,750/s missed a p99 of 250 ms in every run, without steal time. The disk and the collector were not sampled, so the cause in these runs is not identified.
- Not measured: the highest rate at which `bd11557f` meets that p99, its kickoff on a busy host, and whether both commits choose the same routes. The script does not audit.

## Final whistle and overload

On a second such machine, `bd11557f` ran `scripts/bench-whistle` and `scripts/bench-overload 2 30 all` alternately, each after a pause of 10 s. There was no refusal, error or election.
There was no time for a third run of the overload. The columns are in the order of the runs.

| | Whistle | Overload | Whistle | Overload | Whistle |
| --- | --- | --- | --- | --- | --- |
| Steal time, cores | 0.73 | 0.69 | 0.36 | 0.34 | 0.06 |
| Capacity, calls/s | | 5,908 | | 7,975 | |
| Offered, calls/s | 6,000 | 11,816 | 6,000 | 15,950 | 6,000 |
| Goodput, calls/s | 4,959 | 4,821 (81%) | 5,931 | 4,020 (50%) | 5,928 |
| Cores | 21.6 | 19.7 | 23.5 | 18.9 | 23.8 |
| Setups: p50; p99, ms | 553; 17,039 | 13,828; 61,080 | 119; 241 | 38,273; 101,712 | 110; 245 |
| Revisions: p50; p99, ms | 872; 17,302 | 16,515; 61,604 | 217; 387 | 40,894; 107,479 | 201; 397 |
| Releases of feeds: p50; p99, ms | 602; 9,241 | 1,876; 46,662 | 201; 348 | 2,064; 68,682 | 188; 358 |
| Second customer: p50; p99, ms | | 465; 1,319 | | 549; 1,475 | |
| Retries after HTTP 202; 429; 503 | 1,481; 9,772; 0 | 29,513; 605,869; 238 | 0; 0; 0 | 66,902; 1,716,069; 215 | 0; 0; 0 |
| Audit | Clean | Clean | Clean | Stopped by our timeout of 220 s for the run | Clean |

- **The whistle's setups missed 150 ms in every run,** and its releases met 500 ms in two of three. Single runs of earlier builds, on another machine, had 104 and 134 ms for setups.
  We did not determine whether the machine or a later change explains the difference. The run that collapsed was the machine's first, and had the most steal time.
- **The goodput met 80% in one of two runs.** The script's estimate of the capacity differed by 35% between them, and sets both the offered rate and the divisor. The goodput in calls/s also fell at the higher rate.
  An earlier build had 76% of 6,030/s in one run.
