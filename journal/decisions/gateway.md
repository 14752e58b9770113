# The gateway keeps no record of a booking

## Problem

In the preset `jelvane` the customer's sites belong to 34 carriers. Its scheduling system needed 34 tokens, CAs and event cursors, and nothing could call it back.
A gateway must keep the five promises when it is killed, loses its files or runs twice, and a carrier that is down may delay only its own feeds.

## How an ID finds its origin

| Option | Verdict |
| --- | --- |
| Ask all origins for every ID | No state, but 34 to 60 reads and log entries for each release. A final whistle would be 100,000 reads a second. |
| Remember the origin of each request that passed through | It misses requests from another gateway or from the commands. Two gateways could then resolve one ID differently, and a retried extension would be booked twice. |
| Store an index built from the events | After a loss of its files beside a carrier that is down, it must either block every extension or guess. |
| Build that index in memory at each start, and ask the other carriers about an origin that is down | Chosen. It takes about 16 bytes for each request, and the transit lookup already existed for the commands. |

Two demands conflict when one ID exists at two origins, one of them has been silent since the gateway started, and its feed crosses no carrier that answers. No observer can tell that from an
ID that exists once. Waiting would let every outage block all extensions, so the gateway acts on the feed that it sees. The manual states the limit.

A site that `cluster.json` lists always goes to the listed domain first, even after a move. That costs a round trip, and needs no state.

## Cursors

- **Events.** A number would need a stored merge order, which a second gateway lacks. The cursor is the vector of the origins' sequence numbers. So it is a string, and the gateway serves
  the OpenAPI document with a merge patch. Changing the type in the brokers' document would have broken generated clients.
- **Listings.** An origin's cursor is its last ID, so a merge by ID needs one ID as its cursor. Walking the origins in turn would take 34 round trips for one label.
  The merge reads elements that it does not return, up to 4 times the page for large pages, and up to the number of origins for small ones.

## Other choices

- **Jetty** serves HTTP/2, which the JDK's server lacks. The node's own Netty server is tied to its state thread and its forwarding. The console's handler now runs in either server.
- **Polls pause for 250 ms.** Each poll costs its origin a log entry, and would return at once during a kickoff. A webhook is that much later.
- **One file for each subscription, and a file lock for the delivery.** A second gateway on the same directory takes over when the first dies. A position is stored twice a second, so a kill repeats up to that much.
- **A webhook's ID** is a hash of the origin, the customer and the sequence number, so it is the same from any gateway.

`scripts/bench-gateway` compares kickoffs with and without it.
