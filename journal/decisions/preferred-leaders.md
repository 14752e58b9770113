# Preferred leaders, and a site that is cut off

## Problem

Among 600 domains in three data centres, chance put 0 to 70 leaders on a machine, which then used 2.3 to 6.6 cores. Leaders in different sites also add a crossing to each hop: at 20 ms, the calculated floor
of a setup is 190 ms instead of 85. [Entries in flight](entries-in-flight.md#results) has the measurements.

## Design

The preference is replicated configuration. Elections ignore it: the best log wins, and the leader then hands over. Biasing the vote was not built, since a lazy follower rarely has the best log,
and a failover would wait for it. The price is a second, orderly election after a failure.

The leader asks a preferred follower for the reports of a [handover from an impaired leader](leader-health.md), and requires it to be no worse. The limits leave a gap to those that take the role away, so the two rules cannot alternate.

- A node that is healthy only at times would still cause two elections in each cycle. So the required period doubles whenever it loses the role, from 1 s to 64 s. Every member counts that, because the leader changes.
- Packet loss is measured only after a node has lost the role and stayed connected. The probes are 1,000 messages a second, which 600 domains must not send at their start.
- An idle follower would report its last slow sync for ever, so the leader appends empty entries while it does.
- The follower must write the leader's storage format. An upgraded node thus waits until the leader is upgraded, which is last.

`cluster init` gives each domain one preferred node, on the host with the fewest so far. `cluster up` waits for the handovers, which would otherwise fall into the first burst.

## The slowest request after a site is cut off

When the site of a hub's leader was cut off for 15 s at 15,000 setups/s, the slowest request took 16.3 s. We suspected the neighbours' sessions and the new leader's start. At small scale neither is slow.
The delay appears if the clients still reach the isolated site. Its nodes answer pings, and held each call for 5 s in the hope of an election. The client then waited for `Retry-After`, and chose any node,
possibly the same. Repeats of that end only with the partition, and 16.3 s is its length plus one `Retry-After`. That match is an inference: the large run was not repeated.

Now a node answers 503 once it has heard from neither a leader nor a majority, after 0.75 s for a former leader and 1.1 s otherwise. The clients apply the `Retry-After` of a 503 without `Broker-Leader` to that node only.
`Retry-After: 0` would have helped other clients too, but would make those with one address spin.

| `scripts/bench-sites small 500`, cut of 8 s, 32 cores | Slowest request before, at a load of 34 | After, at loads of 45, 78, 120 and 85 |
| --- | --- | --- |
| The clients lose the site too | 1.11 s | 0.79, 1.57, 1.27 s |
| The clients still reach it | 6.85 s | 2.11, 2.61, 2.88, 1.89 s |

The first later run still had 1.1 s for a former leader, and the last two had `maxEntryIntervalMs=9`. In the last, the new leaders were elected 0.6 s after the cut, and the 503 came after 0.9 s.
The repeated calls then took up to 1 s on the saturated machine, where the slowest request without a fault took 0.9 s. No run had a refusal.

## The wait before a handover

A preferred follower must have been no worse than the leader for 1 s. That period doubles, up to 64 s, whenever the node loses the role. After a term of 64 s it is 2 s.
