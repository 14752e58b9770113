# Handing over from an impaired leader

## Problem

A leader that its followers can hear keeps leading, although it may be cut from the neighbours, have a slow disk or lose packets.
Resigning on a bad measurement alone would make leadership circulate whenever a neighbour is down or a shared machine is slow.

## Design

A leader with a bad measurement asks its followers for the same one, and hands over to a follower that stays better. The resignation
names it. The messages extend the heartbeat, so a rolling upgrade works.

- **Neighbours.** Followers first probe only the neighbours that the leader lacks, and all of them only once they look better. Probing all from
  the start would, by estimate, cost 45,000 frames/s on `jelvane` while the hub is down.
- **Disk.** Followers sync the same entries anyway. The leader reports its faster of two syncs and a follower its slowest of three.
- **Loss.** A follower's connection to the leader shares the leader's loss, so followers probe each other.

## What failed

| Attempt | Result | Change |
| --- | --- | --- |
| Reports only in the library's follower state | Syncs of 450 ms: up to 4.2 s in 40 seeds. Held fetches time out, so followers keep entering pre-votes. | Report whenever the leader is known: up to 2.4 s |
| A loss threshold that grows with the group | Five nodes: up to 9.2 s | Two losses on each of two connections, with hysteresis: up to 3.2 s |
| A follower is better after 500 probes with a fifth of the leader's rate | A needless handover with 1.5% loss on every node | Probing continues through the period, with at most two losses: none in 40 seeds |
| A follower's lag must be below 100 ms | One handover took 3.7 s on a busy machine, probably for one stall | 200 ms, which one stall cannot exceed |
| Loss is `tcpi_total_retrans` | **Three needless handovers** with 18 nodes on 2 cores at 500 and 4,000 setups/s: loopback showed 1 to 2.5% | Subtract `tcpi_dsack_dups` (f26cb07) |

The simulation could not have shown the last row. We take the cause to be tail loss probes to receivers that delay their acknowledgements. After the change,
four overloaded runs of 18 nodes on 2 or 4 cores had no handover. In one of them the generator did not finish within 130 s. The
price is that lost acknowledgements look like duplicates too, so loss only of what the leader receives goes unnoticed.

## Time from the fault to the new leader

Real processes on loopback, three nodes, about 40 setups/s, on a busy machine. Every setup was confirmed, with exactly one election. The slow disk was a
preloaded library that delayed the leader's synchronous writes.

| Fault on the leader | Real, s | Slowest setup, s | Simulated at 200 entries/s, median and maximum of 40 seeds, s |
| --- | --- | --- | --- |
| Cut from the neighbours | 1.39, 1.44, 1.44 | 1.30, 1.41, 1.43 | 0.63, 0.65, without the 750 ms of silence |
| Syncs of 50 ms | 1.21, 1.18 | 0.22, 0.21 | |
| Syncs of 100 ms | | | 1.23, 1.37 |
| Syncs of 150 ms | 1.54 | 0.63 | |
| Syncs of 450 ms | 2.25, 2.21 | 1.47, 1.81 | 1.87, 2.42 |
| 5% of its packets lost | 4.79, 3.61, 2.90 | 0.38, 0.26, 0.24 | 2.11, 2.58 |

Loss takes longer to show at a low rate, because the leader must see four losses. With syncs of 50 ms or 5% loss on all three nodes there was no election.

## Thresholds

| The leader | The follower |
| --- | --- |
| Has heard nothing from a neighbour for 750 ms, or for 250 ms with a TCP retransmission timeout | Reaches more neighbours |
| Needs 25 ms or more for a sync | Needs at most a fifth of that |
| Needs 100 ms more than the distance explains to send its entries to a majority (Linux) | Sends to a majority three times as fast |
| Loses 2% of its messages within the domain (Linux, three or more nodes) | Loses almost none |
