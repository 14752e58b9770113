# Large outages and write-offs

This continues disruptions.md. All runs were on virtual machines with 8 cores. Unless stated, they are `scripts/bench-outage --domains 15 --rate 750 --preload 20000`
on JVMs with 5,000 feeds. "Cold" is the first outage after a start, "warm" the second, and "kill" a third with two leaders killed.

## What a reroute costs

At `f4813b8`, 5,000 reroutes without a kickoff took 42 CPU-seconds warm and 56 cold, or 8.4 ms each on about five domains of three nodes. A reroute has three rounds and
a notice where a setup has two rounds, and logs the old segment twice. The profile was flat except for the store: lookups took 20% of the leaders' CPU, because each phase read and
parsed the same rows again, and each read copied a whole block. `6a18198` caches the parsed rows and skips the others in a block. Together with `adf59e2` and a window of 16, a kickoff with a warm
outage took 63 to 67 CPU-seconds, against 54 without one. The cache was not measured by itself.

Not built: folding the release into the commit, which saves a round but changes the protocol; and an outage in every node's warm-up, which costs each start.
An outage in the AOT training shortened the cold case for 1,250 feeds from 7.3, 8.6 and 6.6 s to 5.6, 5.3 and 5.0 s.

## Who waits

The machine is saturated, so the window of reroutes mostly decides who waits. A customer's window shrinks to 1 while the round trip exceeds its target, and 64 reroutes per origin kept it there.

| Window of reroutes | Last reroute, warm | Kickoff p99, warm | Cold |
| --- | --- | --- | --- |
| At least 64 (`f4813b8`) | 8.4, 12.6, 8.5 s | 3.8, 9.8, 4.4 s | 7.5, 25.7, 9.6 s |
| At least 16 | 8.5, 9.3 s | 1.7, 0.9 s | 2.1, 2.3 s |
| One more customer in the origin's queue | 7.8, 12.3 s | 3.7, 8.7 s | 6.0, 10.2 s |
| Its own, at 75% of the setups' target, at least 4 | 10.1, 8.8 s | 0.19, 0.19 s | 1.1, 0.6 s |
| At 85%, with a gain of 2 in both directions (`754a623`) | 9.5, 12.5, 8.5 s | 0.19, 0.23, 0.20 s | 0.8, 1.4, 0.7 s |
| **At 100%, with a gain of 2 for growth only** (`db84f84`) | 8.0, 12.3, 8.8 s | 0.48, 0.38, 0.32 s | 1.0, 1.5, 1.2 s |

- We expected an equal share of the origin's queue to be the answer. It was the worst new option: a backlog keeps the round trip at the target, and the kickoff's many small queues, which need
  their rate rather than a share, collapse.
- Yielding costs the 5,000 reroutes almost nothing, because the CPU work is the same. It costs a smaller outage, which used to take the whole machine for a moment. 1,250 warm reroutes took 2.6 to 3.8 s before,
  with a kickoff p99 of 1.2 to 2.3 s. They took 4.6 to 7.3 s at `754a623`, which was too timid, and take 3.8 to 5.1 s now, with a p99 of 0.2 to 0.4 s.
- With 26 origins, a minimum of 8 was too much for 60 domains on three machines at 1,500 setups/s: the kickoff's p99 was 6 to 13 s, with 8 elections.

At `db84f84` all 5,000 feeds were `impaired` within 2.1 to 3.4 s (before: 2.4 to 10.0 s), and rerouted within 8.0 to 13.3 s. Rerouting within 5 s stays a miss on 8 cores.

With the native image at `f684328`, a cold outage took 8.8 s, with a p99 below 0.3 s in every second (one run). 60 domains of three nodes on three machines at 1,500 setups/s had three outages of a link with
26 origins: all `impaired` after 2.4, 1.9 and 2.6 s, and rerouted after 11.3, 11.1 and 8.0 s. The kickoff's p99 was 727, 577 and 278 ms, against 117 ms without an outage.

## Followers

On one machine, 30 followers raised the p99 from 48, 44 and 65 ms to 99, 64 and 93 ms at `f4813b8`, but their Python process shared the saturated cores. With the 15 domains spread over three machines
(native image, `f684328`), it was 95, 74 and 80 ms without them, and 61, 86 and 86 ms with them, in alternating runs. That difference is below the noise.

At `db84f84`, `events --follow --cursor` and the example controller ran beside 300 setups/s on the small preset. Both were killed twice, among three failovers, an outage, and restores of an origin and of the link's owner.
The follower printed 23,826 events, missed none of the final feeds, and saw no `seq` twice. The controller ended with exactly the owner's 6,305 allocations started. It runs its commands one at a time, and
in an earlier run it still differed by 2,186 allocations 25 s after the load; this run waited until it was idle.

## 80,000 reservations

Reading the code found four unbounded places: notices had no window, and their repetitions starved new ones; a write-off scanned once per segment, and began again with each repeated call; it repeated
every release for good; and the rerouter ran all tasks of an access link in one turn. `adf59e2` and `754a623` bound them. The old code was not run at this size.

Three domains of three nodes in a line, one run each, shortly before `adf59e2`. A client listed each live domain's links every 20 ms, which needs a round of replication. No leader changed.

| Operation on 80,000 reservations | Done after | Slowest listing |
| --- | --- | --- |
| Outage of the access link | 25 s | 62 ms |
| Outage of a link, all rerouted | 105 s | 261 ms |
| The transit domain writes off the origin | 25 s | 367 ms |
| It writes off the destination | 41 s | 232 ms |
| The origin writes off the transit domain | 45 s | 244 ms |

After a failover, the stored terminations cost at most 364 ms. A returning origin had released everything after 37 s, and reconciliation agreed. One termination still scans the live allocations, off the state thread.

## Found by running the commands to their end

- A presumed credit followed the neighbour's refund tiers, so the customer paid for undelivered time (`adf59e2`).
- `reconcile` counted it as in flight for 10 minutes, and so agreed with a neighbour that had returned. `write-off` gave up at its first 503 (`adae1e9`).
- An origin that had decided on a written-off hold repeated `COMMIT` for good, with its capacity booked and its charge uncredited. After a restart, its customer's listing would have waited for that commit. The write-off now
  sends a notice for holds too, and answers the `RELEASE` from the tombstone (`f684328`).

## The passes of the reroutes

An origin reroutes 64 feeds at a time, which take turns with the customers in its [queue](../../docs/carrier/overload.md#the-queue). Within one pass it skips a feed if a refusal shows that its reroute must fail
too, or while a like reroute waits for unresolved holds. It tries every feed in at least one of 32 passes. After a very large outage, passes take longer than 2 seconds, and the `refused` events of such feeds come in later passes.
