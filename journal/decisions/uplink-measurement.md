# Measuring the uplink in the kernel, and links that deliver in bursts

## Problem

[The first design](throttled-leader.md) timed messages at the follower, and compared them with padding from a second follower. It had three gaps ([replica-11](../bugs/replica/replica-11-throttled-leader.md)):

- A stall of either process also lengthens a message, so messages were ignored during stalls. On a busy machine the handover took 12 to 18 s, or never came.
- Two running nodes have no second follower.
- Five round trips had to fit in 200 ms, so followers over 40 ms apart always failed.

The new tests found two more. A leader that was only 20 to 140 ms away could be replaced, once the simulation had TCP's slow start. And so could one whose slow period had ended for all members just before the comparison.

## Options

| Option | Result |
| --- | --- |
| Subtract the known stalls from a message's time | Not built. Stalls under 30 ms are not known, the sender's arrive too late, and on a saturated machine nothing remains. |
| Count the parts of a message | Not built. A stalled receiver merges them. |
| Acknowledge padding with a message | Not built. The leader's acknowledgement waits behind its entries, and each round needs two wake-ups. |
| Repeat a failed comparison with a larger sample | Not built. On links that are slow for all, its padding would delay commits for seconds. |
| **The sender's `TCP_INFO`: acknowledged bytes, and busy time without the time of a full receive window** | Chosen. The kernel counts while the processes stall. It needs Linux, as the loss rate does. |

## Decision

Every member has a rate at which it reaches a majority, and leadership moves only to a member whose rate is three times the leader's. The leader counts as a receiver, so two nodes are no special case.
The leader's rate is an upper bound and the candidate's a lower bound, so an error of measurement can only prevent a handover. The rate rises with each one, so they cannot repeat.

| Step | Why |
| --- | --- |
| The leader subtracts a delayed acknowledgement and the round trips of slow start | Distance alone is not slow. |
| It subtracts a delayed acknowledgement for each later message | The keep-alives of a long turn keep the connection busy for 40% of that turn. |
| A sample is 1 s of delay, in at least four readings, and most of its bytes are slow | A retransmission timeout or a short partition is no throttle. |
| The candidate's test lasts 330 ms or 12 of its own round trips, with a window that doubles | It works at any distance, and queues little on a slow link. Failed tests back off from 1 to 30 s. |
| A leader with a bare majority proposes nothing during the test | The candidate's TCP acknowledgements would wait behind the entries. Without this, 9 of the cases fail. |
| Half a further sample must be slow after the test | The slow period may have ended for all. Without this, 4 of 7 such periods cause an election. |
| For a minute, a former leader reports its entries' delay as its sync time | A successor with a slow disk handed the role straight back. |

**What failed.** The first test failed a candidate whose busy time exceeded the limit. Its own keep-alives did that: with stalls of 300 ms there was no handover in 6 of 6 seeds. Now only the time with unacknowledged padding fails a test.

We guessed that the extra term of a handover among five stalling nodes came from a resignation that waited behind entries. Waiting for a majority changed no result, and was removed.
With stalls as long as the election timeout, an election needs a second or third term in 5 of 10 seeds.

## Links that deliver in bursts

The simulation passed at 64 kbit/s once each segment counted as progress, but real nodes behind `tc htb` at 500 kbit/s still held elections ([replica-16](../bugs/replica/replica-16-slow-links.md)).
The shaper does not split the 64 KiB packets of segmentation offload, so the link is silent for a second, acknowledgements included.

| Option | Result |
| --- | --- |
| Keep the sender's packets small | Not built. It needs `MSG_EOR`, which Netty does not expose, and would cost throughput. |
| Learn the gaps that a link has survived | Not built. The first gap would still cause an election. |
| **A gap of 100 ms within a message stretches the timeouts of both ends eightfold** | Chosen. The first TLS record leaves alone, so a short gap precedes the long ones. |

The cost: a leader whose machine is lost within a long message is replaced after up to 2 s instead of 0.3 s. A killed process still closes its connections, which ends the wait at once.

### The limit

A link that stays silent for longer than the timeouts still causes an election, and no design avoids that. Take two runs that are equal until the leader sends a packet. In one the packet arrives after the time T,
and in the other the leader's machine is lost. Until T, the followers see the same in both. If they replace the lost leader before T, they also replace the slow one. So any bound on the failover time is a bound on a link's silence.

## Results

The simulation, with an entry of 200 kB twice a second and six seeds each. The time is from the start of the limit until another member leads.

| Leader limited to 2.5 Mbit/s | Seconds |
| --- | --- |
| Three nodes; two nodes | 2.6 to 2.7; 2.2 |
| Round trips of 20, 80 and 140 ms | 3.5; 5.5 to 5.6; 12.6 to 13.6 |
| Every node runs for 5 ms of each 100 | 3.3 to 4.8 |
| Two of three nodes, 20 ms apart, that run for 5 ms of each 305 | 9.3 to 9.6 |

The first design fails 27 of the 71 cases of `SlowLinkTest`.

Three real nodes in a network namespace with `tc htb`, on a 32-core machine with a load of 80 to 130. Eight clients book groups of 256, and a second customer single reservations, for 25 s. Each row is one run.

| Limit | Elections | Takeover | Second customer's median | Maximum |
| --- | --- | --- | --- | --- |
| The leader, 5 Mbit/s | 1 | 5.9 s | 0.08 s | 2.8 s |
| The same with one node killed | 1 | 5.5 s | 0.09 s | 1.6 s |
| The leader, 1 Mbit/s | 1 | 13.4 s | 0.05 s | 7.1 s |
| Every link, 5 Mbit/s, one node killed | 0 | | 0.97 s | 1.7 s |
| Every link, 500 kbit/s, one client with groups | 0 | | 0.10 s | 3.7 s |

### Failover

One domain of three JVM nodes on the same machine, at a load of 125 to 160. Three alternating runs of each commit, each with five kills and one pause of the leader. The table has the median and the range in ms.

| | `4c695a28` | `5808ceea` |
| --- | --- | --- |
| Killed, until another node leads | 79 (48 to 137) | 83 (49 to 124) |
| Killed, until the next confirmation | 132 (71 to 182) | 129 (81 to 156) |
| Paused, until another node leads | 526 (519 to 533) | 530 (528 to 531) |

An earlier series of the same size was worse: 97 (38 to 154) against 56 (39 to 88) ms until another node led. Only `4c695a28` had an AOT cache in it, and the slow cases were successors that had just restarted.
