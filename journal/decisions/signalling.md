# Signalling: pipelined two-phase commit with the origin as coordinator

## Problem

Up to seven independent domains must all commit or all release, and each step must be durable on a majority. One replication
round costs about 10 ms when 240 nodes share a disk, so the number of serial rounds sets the latency.

The brokers that we studied (OSCARS, OpenNSA, Safnari, SuPA) expire holds on a local timer. A commit that arrives late then
fails in one domain and succeeds in another. An earlier experiment killed the last broker of an OpenNSA chain between hold and
commit: the first two domains were still committed 131 s later. So a hold here ends only by the origin's decision.

## Options

These figures come from a queueing model made before any product code existed (22,000 syncs/s, no CPU cost, 3,000 setups/s).
They are p50 / p99 in ms.

| Protocol | Every replica syncs at once | Only a majority syncs at once |
| --- | --- | --- |
| Wait at every hop, the origin decides | 162 / 252 | 96 / 148 |
| Wait at every hop, the last domain decides | 145 / 220 | 84 / 130 |
| **Pipelined, three rounds** | 58 / 66 | 35 / 41 |
| Pipelined, two rounds | 42 / 45 | 26 / 29 |

With the last domain deciding, the origin can neither abort nor reroute while a domain on the path is down. Two rounds have
the same weakness after a failover of the origin. We built three rounds first, and then two (two-rounds.md).

## Changes from the starting design

- **The origin's hold takes no round.** Its decision follows it in the same log, so committing the decision commits the hold.
  The hold, the request, aborts and completions are *deferred* records that share the next sync. An origin needs one entry per
  setup rather than three. With two rounds, the hold and the abort are awaited again.
- **The key is the serialized attempt**, not (origin, term, sequence). A neighbour that changes the path, the bandwidth or the
  interval then names another attempt, and no field has to be compared. A domain that already holds for the key does not parse it.
- **`BLOCKED` precedes `REFUSED`.** The design had the origin wait for each refusal to commit, which costs a round per route.
  Only the last refusal is shown to the client, so only that one must be durable first. `bwbroker.earlyCrankback=false` waits for all.
- **The MAC covers the downstream MACs.** Over the total alone, an upstream neighbour could corrupt the MAC of a later domain:
  this domain would charge and owe, and the next would refuse the `COMMIT` and hold forever.
- **SipHash rather than HMAC-SHA-256.** The key never leaves the domain and a guess can only be tested online, one signal at a
  time, so 64 bits are enough. The C1 compiler has no SHA intrinsic. The two were not timed against each other.
- **Refund tiers travel in the offer.** A release is pipelined, so a domain writes its credit before it hears from downstream.
  With the tiers it computes the downstream credits itself, and both sides of a border log the same figure.
- **Remembered full links only break ties.** Skipping a shortest route because it was full a moment ago would be wrong right
  after a release, and a `BLOCKED` costs only a round trip.
