# Ten times the brief, in three data centres

## Questions

One 32-core machine cannot run 1,800 nodes at these rates, or give a transit domain and its neighbours their own cores. So it cannot answer these:

1. Do 600 domains in three sites, 20 ms apart, serve 30,000 setups/s with a p99 of 400 ms? Is the slowest request within 2 s when a site is lost at 15,000/s?
2. At 60,000/s, do they refuse nothing that fits, and keep 80% of their capacity?
3. Does one transit domain reach 100,000 setups/s? If not, what limits it?

On `4c695a28`, a machine of 8 vCPUs with 70 leaders used 6.6 cores at 30,000/s, and one with 100 followers 2.3. With all leaders in one site, that site
needs 12 machines and the others 6 each. Six more run the four hubs, and three the generators. The transit domain reuses some of them.

## Answers

| | On `4c695a28` or `87d2f4dd` | Now | Goal | |
| --- | --- | --- | --- | --- |
| p99 at 30,000/s, in ms | 1,035 | 905; 607; 690 | 400 | **Missed** |
| Slowest request when the leaders' site is lost, in s | 16.3 | 22.9; 5.1; 16.6, and 9.2; 8.4 with images as hubs | 2 | **Missed** |
| Refusals at 60,000/s | 14% of one generator's at 45,000/s | None of 1.8 million | None | Met |
| Goodput at 60,000/s | Collapse | 28,700; 37,700/s | 80% of the capacity | **Not shown**, see below |
| Unprovoked elections | | Two in the first burst of 60,000/s, and nine unexplained terms around the first cut | None | **Missed** |
| One transit domain, setups/s | 68,900 | 67,000 from a cold start, 85,100 warm | 100,000 | **Missed** |

The earlier figures are from other machines and layouts, so this is no controlled comparison.

## Method

Commit `1a5f44c9` with default settings, on 33 virtual machines (AMD EPYC, 8 vCPUs, 32 GiB), for 151 core-hours. Their traffic went through tunnels on those cores,
with a round trip of at least 2 ms. **Steal time was high and changed from minute to minute: up to 3.3 cores on a machine of the leaders' site, and 4.8 elsewhere.**

```sh
bwbroker topology generate --domains 600 --capacity-factor 10 | jq '.domains[].nodes = 3' >topology.json
bwbroker cluster init --dir fed --topology topology.json --leader-hosts a0,...,a13 \
    --pin d001=a0,b0,c0 --pin d002,d003,d004=a1,b1,c1 --pin d005=a7,b7,c7 ...
bwbroker cluster up --dir fed --host HOST --no-wait     # images; on the hubs' machines `bwbroker node` instead
bwbroker bench --dir fed --await-input --separate-windows --rate RATE/3 --duration 15 --history FILE     # on three machines
bwbroker audit --dir fed --history FILE...              # on each of them
```

The sites were 20 ms of round trip apart. All preferred leaders and the generators were in site `a`. A lost site is `a`, cut off from the other two and from the generators.
The generators started within about 2 s of each other, and 4 s in the last run. A latency is the worst of the three, and a goodput their sum, up to the last answer.

## 600 domains

These are all runs, in order. **No request was refused or unanswered.** A cut provokes one election for each leader in `a`, and the return one more.

| Hubs | Setups/s | Run | p50, ms | p99, ms | Slowest, s | Elections | Notes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| JVMs | 3,000 | 10 s | 133 | 417 | 0.8 | 0 | First load |
| | 15,000 | 10 s | 217 | 473 | 0.8 | 0 | |
| | **30,000** | 15 s | 314 | 905 | 2.1 | 0 | |
| | **30,000** | 15 s | 241 | 607 | 1.4 | 0 | |
| | **30,000** | 15 s | 244 | 690 | 1.7 | 0 | |
| | **15,000** | 40 s, cut for 15 s | 485 | 11,411 | 22.9 | 1,209 | Nine more than the cut and the return explain; 21,937 responses with 429 |
| | **15,000** | 25 s, cut for 22 s | 418 | 2,724 | 5.1 | 600 | Two of the new hub leaders had led before |
| | Closed loop | 21,000 open | 393 | 3,369 | 18.4 | Not counted | 34,100/s; `d004` still led from site `b` |
| | **60,000** | 15 s | 986 | 20,939 | 29.6 | 2, and 2 returns | Goodput 28,700/s; 42,400/s during the 15 s |
| | Closed loop | 21,000 open | 294 | 2,388 | 9.7 | 0 | 46,500/s |
| | **60,000** | 15 s | 426 | 10,265 | 22.9 | 0 | Goodput 37,700/s; 56,500/s during the 15 s |
| | 30,000 | 15 s, leaders spread | 336 | 675 | 1.2 | 0 | Half in `a`, with the hubs, and a quarter each in `b` and `c` |
| | 15,000 | 22 s, spread, cut for 20 s | 655 | 5,591 | 16.6 | 302 | Cause of the slowest requests not examined |
| Images, new federation | 3,000 | 5 s | 138 | 231 | 0.3 | 0 | |
| | 30,000 | 15 s | 292 | 1,323 | 3.5 | 0 | The state thread of `d004` was 79% busy, against 50% as a JVM |
| | 15,000 | 22 s, cut for 20 s | 578 | 5,358 | 9.2 | 600 | |
| | 15,000 | 16 s, cut for 14 s | 487 | 5,747 | 8.4 | 600 | `perf` on one hub |

Spreading the leaders did not measure better. The audit of the first nine runs was clean: 4,064,962 reservations and all client histories, in 358 to 382 s with three audits at once.
So was that of the last four: 1,035,860 reservations in 109 to 194 s. The four runs in between were **not audited**.

### The p99 at 30,000/s

- **No hub is saturated.** The busiest, `d004`, carried 13,400 setups/s with its state thread 50% busy.
- **The leaders' machines are nearly full.** They were 3.7 to 5.3 cores busy, half of that in the kernel, and lost another 0.2 to 3.3 cores to steal.
- **The tail is on the machines with most steal.** Paths that avoid the four of them had a p99 of 409, 306 and 343 ms, and the others 932, 615 and 713 ms, in one generator's history.
  Those paths are a sixth of all and tend to be shorter, but all paths of three domains together still had 530, 466 and 413 ms.
- The median grows from 133 ms at 3,000/s to 240 ms. The pacing delays an entry by up to 40 ms on a contended machine, and is a likely part of that. We did not run without it.

So these runs do not show whether machines without steal meet the goal.

### A lost site

The election is not the problem. In the first cut, 99 domains on one machine had a leader within 1.2 s, and 87 of 99 on another, which had 60% steal.
Confirmations resumed after 2 to 3 s in the cuts whose rate we read, so **even the typical request of that moment misses 2 s**. Then the new leaders of the hubs are slow:

| Cause | Evidence |
| --- | --- |
| A JVM that has only followed has not compiled the leader's code. The warm-up of 2.5 s does not suffice. | In the first cut, C2 used 1.2 to 2.8 cores in each new hub leader for 6 to 10 s. `d001` and `d004` mostly charged under 2,100 setups/s for 5 to 7 s, where 3,800 and 6,700 arrived. In the second cut, with both compiled, they were back within 2 s, and the slowest request fell from 22.9 to 5.1 s. |
| A new leader with hundreds of neighbours saturates its state thread, as an image too. | `d001` has 432 links. Its state thread was 81 to 95% busy in the first two seconds, with at most 1,000 charges/s. Of 3,906 requests slower than 4 s, 3,581 crossed it. |
| That thread touches new memory, and does work for each neighbour that connects. | In the next cut, `perf` gave 25% to the kernel's clearing of new pages, which a virtual machine makes dearer, and 7% to the collector. `Participant.onNeighbourConnected`, which lists all participations for each neighbour, had 4.7% by itself. Markers, `WitnessSelector` and `Topology` follow. TLS had 1.5%. |
| The backlog drains slowly. | The remaining machines were 70 to 95% busy or stolen. With leaders at random in two sites, the median was 390 ms instead of 165 to 270. In the first cut, the slowest requests came from the busiest origins. |

To try next: index the participations by neighbour, select the witnesses once for many connections, let a follower keep a leader's heap, and compile the leader's code in followers.

**A hub that was cut off for 22 s had to copy the whole store.** `d004` took 77 s for at most 683 MiB, and its preferred leader returned 82 s after the heal.
`StoreImporter` keeps at most two chunks of 512 KiB in memory, which probably limits it at this round trip.

### 60,000/s

It no longer collapses. The goodput was 84% and 81% of the closed-loop rate just before each burst, which is how `scripts/bench-overload` judges it. **That is too lenient here.**
The second burst confirmed 56,500/s while it lasted, so the capacity is above the closed-loop rate, and the goodputs are 51% and 67% of that. The closed loop also used
`--scale 0.001`, and its shares of the hubs differed. And 60,000/s is barely above that capacity, so this says little about a real overload.

- The goodput is low because of a long tail: in the second burst, the last 1% or so took another 5 s. In the first, the busiest origin had a median of 13.7 s, and paths through `d004` 5.2 s, against 0.4 s through `d001`.
  The window of a busy pair, and `Retry-After` of up to 10 s, are the likely causes.
- `d004` had regained its leader 8 s before the first burst. It held up to 12,600 holds, proposed 26 entries/s, and had young collections of 60 to 130 ms. Its state thread was 63% busy.
- **The two elections** were of `d310` and `d319`, on machines with 20 to 45% steal. The old leader of `d319` logged its successor 3 s after the others did, so that process or its
  connections had stalled. We have no collector log of the images, and did not find out which.

## One transit domain

The topology is `scripts/transit-topology.jq`. All nodes ran `bwbroker node`, and six generators kept 12,000 requests open. No request was refused, and no election was unprovoked.
The first layout is the nine machines of independent-check.md. In the second, every node had its own machine, and the generators two more.

| Layout | Leader | Setups | Setups/s, whole run | State thread busy | Its µs per setup | Steal on the leader, cores |
| --- | --- | --- | --- | --- | --- | --- |
| 9 machines | Cold | 3.0 million | 67,000; 57,000 in the first 30 s | 91% | 12.6 | 0.6 |
| | Warm | 2.4 million | **85,100** | 93% | 11.4 | 0.5 |
| | Warm, with `perf` and JFR | 2.1 million | 77,400 | | | |
| 14 machines | Cold | 3.0 million | 48,400 | 70% | 12.7 | 2.1 |
| | Another machine, which had followed | 4.2 million | 67,200 | 71% | 11.7 | 0.1 |
| | The same, warm | 3.0 million | 74,900 | 90% | 12.3 | 0.6 |

The earlier 68,900/s covered the first 30 s from a cold start, so its counterpart is 57,000/s, on other machines. The audit of the first layout's 7.5 million reservations,
with a third of the client histories, was clean and took 281 s. The second layout was not audited.

**The limit is the leader's state thread**, at 11.4 to 12.7 µs per setup where the goal allows 10 at most. The peers' I/O thread was at most 49% busy, the leader's machine used under 3 of 8 cores,
and the longest collection took 20 ms. In the two runs at 70%, something else was slower: probably steal on the leader in the first, and we did not look at the other machines in the second.

| Part of the state thread | Share, by JFR (629 samples) |
| --- | --- |
| Handling signals: `COMMIT` 22%, `HOLD` 14%, prefetching participations 7% | 60% |
| Within that, `LoadTable` | 14% |
| Writing a committed entry to the store, of which `Ledger.applyChange` is 19% | 28% |
| Compressing the entry with LZ4 | 7% |

`perf` gave 92% to Java and 5% to the kernel. Moving the compression and the ledger's changes to other threads would remove up to 26%, and leave about 8.5 to 9.4 µs. That is calculated, not tried.

## What we would do differently

- Replace the machines with steal before the first run, and wait for every preferred leader before each run.
- Start the generators at one wall-clock time. `--await-input` is followed by a collection and by status calls, which take up to seconds at 600 domains.
