# Several entries in flight between data centres

## Problem

With 20 ms between a domain's nodes, 600 domains had a p99 of 400 ms at 3,000 setups/s, and a hub proposed only 20 to 40 entries a second. A record waited for the entry in flight, and then
for its own. Raising `maxInFlightEntries` cannot help: Kafka's follower has one fetch outstanding, and the leader may only answer that, so a new entry still waits for the previous acknowledgement.

## Design

- **The leader answers the next fetch before it arrives.** After a response that continues the term, that fetch is predictable. The follower gives such an early response to the library only while exactly that fetch is pending.
  So the library sees its usual protocol, and still decides elections, truncation and the majority.
- A *stream* is a run of such fetches. Any other fetch, such as one after a pre-vote or a discarded response, has a new stream ID, and the leader sends again from its offset.
- The early responses of one poll share one append. Otherwise a slow disk would queue one sync for each entry in flight.
- A fetch echoes the leader's clock, less the follower's own time. The least sample of 5 to 10 s is the distance. Below 4 ms nothing changes. The previous release sends no echo, so it gets no early response.
- Entries in flight together are an eighth of the round trip apart, and at least 2 ms. The pacing budget includes two round trips; without them every commit would be overdue and cost an entry.

## Options that were not built

| Option | Why |
| --- | --- |
| The kernel's round-trip time | macOS has none, and a proxy or tunnel hides the distance |
| The time until an acknowledgement | It includes the sync, so a slow disk on one machine would get more entries |
| A flag "send again" instead of stream IDs | Responses that were already in transit could set it again, and repeat every entry for ever |
| Appending early responses without a pending fetch | That is a second replication protocol beside the library's |

## Timeouts that assumed loopback

| Timeout | Finding |
| --- | --- |
| `promotionDelayMs`, 25 ms | A round of 25 ms or more counts as a stall. It now adds the round trip, and a follower that is 4 ms nearer replaces an eager one. |
| `electionTimeoutMs`, 200 ms | At a round trip of 300 ms, a simulated failover took 4.0 s. The timeout is now at least 1.5 round trips, and the same failover takes under 2.2 s. |
| Fetch timeout, heartbeats, keep-alives | No election in the simulation up to 300 ms. A round trip near `fetchTimeoutMs` needs a larger setting. |
| Handover, resync | They pass at 160 ms |
| Forwarding | Read, not run: 1 s for TCP, 5 s for TLS and 12 s for an answer |

## Results

JVM nodes on 32 cores that other work saturated (load 45 to 90), with bursts of 8 s after a warm-up. The pacer then waits 40 ms in each round, which hides the gain, so most rows have
`maxEntryIntervalMs=9`, the delay of a kickoff on an idle machine. Each row is one federation. No run had a refusal or an election.

| `medium`, 3,000/s, 20 ms | p50, ms | p99, ms | Entries/s | Cores |
| --- | --- | --- | --- | --- |
| One entry in flight, leaders by chance | 197, 230 | 287, 361 | 560, 496 | 4.3, 3.6 |
| Pipelined, leaders by chance | 189, 166 | 337, 281 | 2,905, 3,399 | 3.8, 4.6 |
| Pipelined, [leaders in one site](preferred-leaders.md) | 98, 95 | 157, 127 | 2,383, 2,412 | 4.1, 4.3 |
| The same three with a pacing delay of up to 40 ms | 237, 274; 257, 306; 81, 148 | 383, 425; 387, 542; 257, 222 | 482, 373; 391, 330; 1,413, 495 | |

| `small`, 1,000/s, loopback | Entries/s | Cores |
| --- | --- | --- |
| Before | 1,021, 1,025 | 1.72, 1.72 |
| After | 1,033, 1,043 | 1.43, 1.51 |

The first two rows had different leaders and load, so they show little about pipelining by itself. The simulation does: with a record every millisecond, the slowest is durable within 9/8 of a round trip plus 7 ms, from 8 to 140 ms.
