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
  an empty directory does not. `docs/configuration.md` now says to delete the markers.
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

Commit `1af8f8d`, one run each; docs/performance.md has the figures. The first attempt to lose a machine destroyed it through the
hypervisor and showed no election and no delay at all. Either the machine led no domain or it outlived the burst, so that run proves
nothing. The second cut two other machines off from the network in the middle of a burst.
