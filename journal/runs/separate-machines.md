# Faults and the hot domain on separate machines

All machines were virtual: AMD EPYC, 4 or 8 vCPUs, 4 GiB per vCPU, data on ext4 on a loop device. Their traffic went through
tunnels that use the machines' own cores, with a round trip of at least 3 ms. Processor speed varied by up to 2x between
machines. Faults came from outside the product: a power loss kills the processes without closing their connections and
drops unsynced writes. Direct writes always survive it, so it tests the store and the metadata files, and **not** the syncs
of the Raft log.

## Faults

```sh
bwbroker cluster init --dir fed --preset small --hosts a1,a2,a3 --pin d02,d04,d06=b1,b2,b3 --data-root /data
bwbroker cluster up --dir fed --host HOST                      # on each machine, and after each power loss
bwbroker bench --dir fed --rate 500 --duration S --scale 0.01 --history FILE --audit   # on a seventh machine
```

Run 1 had all domains on the three `a` machines and no AOT cache. The other runs shared one six-machine federation. Each run
ended in one audit of its whole history, and **every audit was clean**, with nothing pending. A monitor listed every
domain's holds ten times a second. *Serving* means that every domain answers such a listing within 0.7 s, and *holds gone*
that none remains that was listed by then or for longer than 1 s.

| Run | Commit | Requests | Confirmed | Refused as `unreachable` or `timeout` | No answer within 60 s |
| --- | --- | --- | --- | --- | --- |
| 1 | e710115 | 74,846 | 69,206 | 447 | 5,193 |
| 2 | e710115 | 82,452 | 80,478 | 1,974 | 0 |
| 3 | e710115 | 99,991 | 97,237 | 2,754 | 0 |
| 4 | e710115; db43d51 on the new machine | 84,988 | 84,988 | 0 | 0 |
| 5 | the same | 37,358 | 37,358 | 0 | 0 |
| 6 | 8dbea37 | 47,150 | 43,472 | 3,678 | 0 |

| Run | Fault | Result |
| --- | --- | --- |
| 1 | Power loss of one machine | Holds gone 1.1 s after the loss |
| 1 | Of two of the three | Serving 16.6 s after the start command; holds gone 0.2 s later |
| 1 | Of all, twice | Serving after 15.3 and 13.2 s; holds gone 0.3 and 0.6 s later |
| 1 | Of all, twice, with disks capped at 10 MiB/s | One outage of about 55 s; see below |
| 2 | A minority cut off for 6 s: one machine, two, and two in one direction | Holds gone at most 1.1 s after the cut began |
| 2 | `a` cut from `b` for 8 s; for 6 s in one direction | Holds gone 0.4 s after the heal, both times |
| 2 | Three sides without a majority, 6 s | Holds gone 2.0 s after the heal |
| 2 | Flapping: six different cuts of 1 s, 1 s apart | Holds gone at most 0.6 s after a heal |
| 2 | 5% packet loss for 15 s | No stalled hold; p99 of 0.3 to 0.6 s in the sampled seconds |
| 2 | 20% loss, 5% duplicates and 10% reordering for 10 s | Holds gone 0.8 s after its end |
| 3 | One clock 6 h ahead and one 6 h behind for 16 s, with two minority cuts meanwhile | Every default `start` was the real time. We did not record whether a skewed node led. |
| 3 | One machine's disk full for 35 s | Its three nodes stopped with `No space left on device` within 4 s, no hold stalled, and they restarted on their data. |
| 3 | Power loss of all `a`, then of all six, with `a` capped at 1,000 IOPS and 60 MiB/s | Serving after 11.0 and 10.2 s; holds gone 0.1 and 0.3 s later |
| 4 | A machine destroyed, and replaced with empty disks | Slowest request 1.0 s. Its nodes had recovered 6 to 7 s after they started, one by store transfer. |
| 5 | 13 random pauses, cuts, one-way cuts and power losses in 60 s | Five stalls, the longest of 4.0 s from start to holds gone |
| 6 | Power loss of two `b` machines | Serving 4.6 s after the start command; holds gone 0.3 s later |
| 6 | `a` cut from `b` for 6 s | Holds gone 0.6 s after the heal |
| 6 | Power loss of all `b`, then of all six, with `b` capped as `a` was in run 3 | Serving after 15.9 and 16.4 s; holds gone 0.5 and 0.2 s later |

What the runs showed besides:

- **A restart under a backlog is the slow case.** In run 1, six cold JVMs shared four cores and met up to 10,000 waiting
  requests. Holds were gone 5.7 to 7.3 s after the busiest domain's election, and up to 10 s after its nodes had opened their
  ports. That leaves no margin on the 10 s promise, although the count includes new holds of the backlog.
- **A start reads the whole retained log**, 32 to 44 MiB per node here. Six nodes on a disk of 10 MiB/s needed over 20 s, so
  the second power loss came before they served. The outage outlasted the generator's 60 s for 5,193 requests, and the monitor
  ended before the outage did, so that case has no hold time. The audit found the requests consistent and no hold left.
- **A replaced machine that gets a fresh copy of the cluster directory** has the `first-start` markers again, so `cluster up`
  writes an initial state. The peers' progress records exposed it as a rollback within 1 s, but that needs a witness, whereas
  an empty directory does not. `docs/reference/configuration.md` now says to delete the markers.
- **A leader that reaches its followers but not its neighbours keeps leading.** Holds through its domain stalled for one
  such cut of 3 s and were gone 0.8 s after the heal. Handing over would shorten that, and is not built.

## The ceiling of one transit domain

The goal is 100,000 setups/s. **We reached 26,500.** One domain of three nodes had three 8-vCPU machines to itself, and
owned the links to six origins and three destinations of one node each on other machines. Three generators each ran
`bwbroker bench --uniform --duration 0 --preload N --preload-concurrency C`. These runs were not audited.

| Commit | Transit nodes | Open requests | Setups/s |
| --- | --- | --- | --- |
| e710115 | `cluster up`: serial collector, C1 | 4,500 | 12,800 over 58 s |
| e710115 | `bwbroker node`: G1, C2 | 6,000 | 16,500 over 55 s, with warm-up; about 20,000 at best |
| db43d51 | `bwbroker node` | 4,500 | 26,500 at 0.9 million charges; 24,000 at 3.4 million |
| db43d51 | with `-XX:+UseTransparentHugePages` | 4,500 | 21,900 and 21,700 |
| db43d51 | with that and `-Xms2g` | 4,500 | 20,300 and 18,400 |

The last three rows alternated twice, and each figure covers 15 s, from 32 s after a restart. We expected huge pages to help,
because the profile is full of pointer chasing. They lost in both rounds, so the flags stay as they are.

The limit is the leader's state thread: 92 to 93% busy, or 35 to 38 µs per setup, where the goal allows 10. Replication is not
the limit, since 27 to 32 entries per second carry about 900 setups each.

| Thread at 26,500 setups/s | Share of a core | µs per setup |
| --- | --- | --- |
| Leader's state thread | 93% | 35 |
| Follower's state thread | 32 to 36% | 12 to 14 |
| Compaction, on every node | 59 to 67% | 22 to 25 |
| Store writer, on every node | 39 to 46% | 15 to 17 |

`perf` divides the leader's state thread into 66% Java, 18% RocksDB (the filter lookups for each new attempt), 10% kernel and
1% TLS. Within Java, JFR on e710115 gave 52% to handling signals, 21% to committing entries and running their callbacks, and
7% to serializing entries. The largest leaves were hash lookups and hashing at 20%, and the calendars at 12%.

No single item is large, and four threads each exceed the 10 µs budget by themselves. Tuning the leader might reach about
40,000/s, where the compaction thread saturates. 100,000/s needs shards with separate state threads and stores, or much
faster cores. We did not shard: the busiest domain of `jelvane` carries 60% of the setups, which is 1,800/s at kickoff and
18,000/s at the federation's own goal of 30,000/s.

## The full federation with delay

Commit `1af8f8d`, one run each; docs/reference/performance.md at `afa51d9` has the figures. The first attempt to lose a machine destroyed it through the
hypervisor and showed no election and no delay at all. Either the machine led no domain or it outlived the burst, so that run proves
nothing. The second cut two other machines off from the network in the middle of a burst.

## The full federation with two-round commits

Commit `d6b572f`, on 18 machines of 8 vCPUs, with the generator beside the stadium domains on another. TLS and fsync were on, and
the nodes had the flags of `cluster up`. Every federation ended in an audit of its whole client history, and **every audit was clean**.

```sh
bwbroker cluster init --dir fed --preset jelvane --hosts b1,...,b8 \
    --pin d35,...,d60=a1,...,a5 --pin d27,...,d34=c1,...,c5 --data-root /data
bwbroker cluster train && bwbroker cluster up --dir fed --host HOST       # on each machine
bwbroker bench --dir fed --preload 80000 --rate 3000 --duration 20 --audit
bwbroker bench --dir fed --separate-windows --rate 3000,3000,3000 --duration 15 --history FILE
```

### Latency against the floor

We measured a TCP echo of 200 bytes between all machines, and a direct synchronous write of 4 KiB, both idle and under load. The mean
round trip was 2.9 ms (2.0 to 4.8 by machine), the generator's 3.3 ms, and a sync 1.0 ms (0.6 to 2.8). Load changed them little. With
delay, the round trip was 41 ms between `a` and `b`, and 21 ms between `b` and `c`. The mean path has 4.03 hops, and crosses each of
those borders once. A replication round is one round trip and one sync.

| | Floor in ms | p50 | p99 | p50 / floor | p99 / floor |
| --- | --- | --- | --- | --- | --- |
| No added delay | 2 x 4.03 x 2.9 + 2 x 3.9 + 3.3 = 34.5 | 58.2, 57.7, 59.1 | 96, 93, 95 | **1.69, a miss** | 2.7 |
| With delay | 2 x (41 + 21 + 2.03 x 2.9) + 2 x 3.9 + 3.3 = 147 | 173, 181, 176 | 209, 220, 213 | **1.20** | 1.45 |

The three-round protocol had 56 and 168 ms on other, slightly closer machines. So these runs show no gain from the third round's
removal, and they are no controlled comparison either.

Where the 24 ms above the floor go:

- **Not into the hops.** The medians for paths of 3, 4, 5 and 6 domains were 45.8, 51.2, 56.1 and 63.6 ms. That is 5.9 ms a hop, and two
  round trips are 5.8 ms. The excess does not depend on the path's length.
- **Not into the hub.** Paths of five domains took the same time with and without `d01`, within 2.2 ms in 10 of 12 runs.
- **About 6 ms is pacing, and 2 to 3 ms the limit of one entry in flight** (next table).
- **About 10 ms is there without load.** At 100 setups/s the median was 44 to 47 ms, already 1.3 times the floor.
- The floor charges one mean round, but a setup waits twice for the *slowest* of five domains. Single round trips had a p99 of 5 to
  10 ms and syncs of 1 to 7 ms. We did not time the rounds inside the nodes, so this share is not separated from the CPU time.

### Pacing where nodes have room

Three alternating rounds, each run on a new federation with 80,000 preloaded and a burst of 10 s. The machines were 36 to 86% idle.
The settings were passed in `BWBROKER_NODE_OPTS`. CPU is the sum of all nodes' times in `/proc`.

| `bwbroker.*` | p50 in ms | p99 in ms | CPU per setup in ms | Entries/s of `d01` |
| --- | --- | --- | --- | --- |
| Default | 61.2, 58.5, 53.2 | 94.5, 97.7, 81.8 | 9.3, 9.3, 9.6 | 91, 190, 167 |
| `pacingPercent=0` | 52.6, 49.2, 53.1 | 82.2, 86.7, 83.6 | 10.0, 10.1, 10.1 | 216, 244, 181 |
| That and `maxInFlightEntries=2` | 62.2, 43.9, 52.4 | 101.6, 73.3, 83.7 | 10.5, 10.7, 10.5 | 210, 458, 279 |
| That and `maxInFlightEntries=4` | 50.5, 50.1, 43.9 | 80.7, 92.0, 66.7 | 11.1, 10.8, 10.9 | 521, 462, 497 |

Pacing costs 6 ms at the median and 11 ms at the p99, and saves 8% of the CPU. The rule means to leave such groups alone, and does not:
`d24`, the second busiest domain, proposed 77 to 98 entries/s with it and 155 to 257 without. It compares the mean round with the fastest round ever, and allows
1.5 ms between them. On a network with jitter the mean is further above the minimum than that with no contention at all, and the excess is
tripled. An allowance that grows with the fastest round, such as `max(1.5 ms, 2 x fastest)`, would end most of those pauses and change little
where the fastest round is 1 ms. pacing.md has what was built.

More entries in flight gain less than the runs differ, and cost 4 to 8% more CPU. The best run of any setting was 1.27 times the floor, and the
best median 1.45 times.

Commit `0db3a3c` adds an entry interval from the nodes per core, 3 ms here. Three bursts of 8 s on one federation for each row, not alternating:

| `0db3a3c` | p50 in ms | p99 in ms |
| --- | --- | --- |
| Default | 58.4, 53.5, 55.1 (1.60 times the floor) | 88, 82, 87 |
| `minEntryIntervalMs=0` and `maxInFlightEntries=4` | 52.8, 52.5, 50.2 | 81, 77, 76 |

### The highest rate

Commit `d6b572f` without added delay: `bench --separate-windows --no-retry-429 --idle 1 --rate ...`, three sweeps on one federation after
80,000 were preloaded, with bursts of 5 s up to 10,000/s and of 4 s above. There was no election and no refusal, and one generator sufficed.

| Offered setups/s | p99 in ms | Goodput | Shed |
| --- | --- | --- | --- |
| 6,000 | 119, 105, 123 | All | None |
| 8,000 | 122, 134, 127 | All | None |
| **10,000** | **138, 141, 168** | All | None |
| 12,000 | 267, 440, 477 | 11,200 to 11,600 | Up to 0.3% |
| 15,000 | 1,966, 1,524, 1,806 | 11,100 to 12,200 | 5 to 13% |
| 18,000 | 1,405, 1,791, 2,079 | 10,700 to 13,000 | 18 to 33% |

The goal of 30,000/s is missed. We did not profile these bursts. The probable limit is the state thread of `d01`: it was 50% busy at
3,000/s, and 12,000/s puts 7,000/s on it, where a hub with these JVM flags and its own machines reached 12,800/s. Starting the hub with
`bwbroker node` was not tried.

### Faults

All at 3,000 setups/s with the added delay, one run each. A monitor listed each domain's holds five times a second, and a hold is *stalled*
once it has been listed for 1 s. Runs 2 and 3 shared a federation: 329,551 confirmed, 35,236 refused, none pending, no request unanswered.

| Run | Fault | Result |
| --- | --- | --- |
| 1 | Power loss of the machine that led `d01` and four other transit domains; 12 s later, of one that led eight origins, the busiest among them | 13 elections. Slowest request 1.2 s after each loss, with 170 ms as the normal time. None refused. The p99 was back at 200 ms two seconds later. |
| 2 | All three groups cut from each other for 15 s; 1 and 3 s into it, power loss of two machines that led ten origins, and their restart | Holds gone 1.6 s after the heal |
| 2 | The groups cut in one direction for 3 s; 0.5 s into it, power loss of a third machine of origins | Holds gone 3.2 s after the heal |
| 3 | Power loss of all 18 machines, and the start command 1 s later | Every domain had answered a listing 17.5 s after the command. The last stalled hold was gone at 16.6 s. None refused; slowest request 33 s. |

In run 3 the first domains answered after 4 s, and the slowest were origins, which had 21 cold JVMs a machine and the backlog of
the whole outage. They sent 99,855 responses with 429. Up to 30 s after the loss, three more seconds had a p99 of 5 to 11 s,
probably because retries arrived in waves and were shed again.

### The hot domain again

The same topology and generators as before, with 4,500 open requests and `--scale 0.01`, from empty data. The nodes had the flags of
`bwbroker node`. The figures are whole runs, warm-up included.

| Commit | Setups in a run | Setups/s | Leader's state thread |
| --- | --- | --- | --- |
| d6b572f | 1,200,000 | 16,600, 20,500, 21,800; the last was audited, and clean | 88 to 91% busy |
| db43d51, alternating with the next row | 750,000 | 21,900, 22,100, and 16,300 with another machine leading | |
| d6b572f | 750,000 | 20,300, 19,400, 19,400 | |

The old commit does not reach its 26,500/s here either, so most of the difference is the machines and the warm-up. With the same
leader, the current commit is 7 to 12% slower than the old one; we did not bisect that. The profile of the state thread is as flat as before:
70% Java, 13% kernel, 12% RocksDB, and `Calendar.addChange` on top with 7%.

The first attempt found that `bwbroker node` exited at once with code 0, since `4613964`. `c64db21` fixes it; these runs started the
node's main class directly.

## The full federation at `7af7add`

The same layout and commands as for `d6b572f`, on other machines, so this is no controlled comparison. Commits `3b82238` and
`7965dbf`, which change the origin's queue, came after these runs.

### Latency against the floor

The mean path has 4.04 hops. Round trips and syncs were measured as before, but only without load.

| | Floor in ms | p50 | p99 | Median p50 / floor |
| --- | --- | --- | --- | --- |
| No added delay | 2 x 4.04 x 3.02 + 2 x 3.99 + 2.4 = 34.7 | 54.5, 51.0, 49.9, 56.6, 60.0, 55.5, 49.7 | 91, 92, 80, 97, 106, 95, 77 | **1.57, a miss** |
| With delay | 2 x (40.9 + 20.9 + 2.04 x 2.74) + 2 x 3.54 + 2.5 = 144.5 | 154.0, 151.8, 153.7, 155.6 | 184, 178, 181, 186 | **1.07** |

Each row is one new federation. Its first burst lasted 20 s and followed the preload of 80,000. The others used `--separate-windows`,
for 10 s in the first row and 15 s in the second. One machine was still training its AOT cache during the first row's probe. Without
that machine the floor is 33.3 ms and the ratio 1.64.

### The highest rate

Three sweeps with bursts of 5 s on the first federation, without added delay. There was no election and no refusal. The audit of its
1,493,865 reservations and their whole history was clean.

| Offered setups/s | p99 in ms | Goodput | Shed | p99 with `ioThreads=true` |
| --- | --- | --- | --- | --- |
| 6,000 | 88, 86, 85 | All | None | |
| 8,000 | 100, 90, 97 | All | None | |
| **10,000** | **214, 119, 129** | All | None | 127, 282, 146 |
| 12,000 | 1,277, 344, 238 | 11,000 to 11,800 | None | 953, 285, 265 |
| 15,000 | 4,289, 3,494, 3,580 | 11,300 to 12,000 | Up to 0.01% | 4,661, 2,277, 4,207 |
| 18,000 | 4,620, 4,661, 4,547 | 11,300 to 12,500 | 1.2 to 2.5% | 4,809, 4,633, 4,510 |

Above the limit, `d6b572f` shed up to 33% and had a p99 of at most 2.1 s. This commit sheds less, and requests wait longer.

A further burst of 12,000/s for 12 s had a p99 of 162 ms. In it the leader of `d01` used 92% of a core, and the machines were 20 to 88%
idle. We expected that moving I/O off the state thread would raise the limit. It did not: the last column is from another new
federation, which was not audited.

### Power loss at peak

At 3,000 setups/s with the added delay and `--scale 0.1`. The usual median is 154 ms, and the usual maximum of a second 217 ms. A burst
of 75 s lost one machine of each group, 13 s apart. They were restarted before the second burst.

| The lost machine led | Slowest request in ms | Above the usual median (goal 700) | Slowest with `fetchTimeoutMs=300` and `heartbeatIntervalMs=100` |
| --- | --- | --- | --- |
| `d01` and 3 to 7 other transit domains | 1,131; 1,204 | **977; 1,050** | 768 |
| 7 to 11 origins, `d35` among them | 1,139; 1,479 | **985; 1,325** | 950 |
| 3 to 5 destinations | 848; 782 | 694; 628 | 586 |

Four of the six losses miss the goal. No request was refused or unanswered, and the audit of 724,653 reservations and their whole
history was clean.

The last column is from a new federation, one loss each, and its audits were clean too. It held 21 elections for 21 lost leaders. The
shorter timeout meets the goal except for the origins. We did not try it on a saturated machine, where it may cause needless elections.
