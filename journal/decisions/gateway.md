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

## The cost of a call

The first version added 10, 1 and 10 ms to the p99 of warm kickoffs and 63 ms to the first, against a target of 5 ms, and took over 1 ms of CPU time for each call.
Its JFR profile was flat: no method had more than 2.4% of the samples. The time per thread was clearer. Two thirds went to the virtual threads and the selectors of the JDK's HTTP client,
and each call had seven context switches.

All builds below relayed 800 setups/s each to one federation of 12 domains at the same time, in six bursts of 10 s. The 32 cores had a load average of about 75, and the nodes' latency was 0.1 to 0.7 s,
so **the latencies say nothing, and only the ratios of the CPU times count.** Each row includes those above it. Bursts 4 to 6 are warm.

| Change | CPU µs per call: first burst | Bursts 4 to 6 | Voluntary context switches per call, bursts 4 to 6 | Resident MiB at the end |
| --- | --- | --- | --- | --- |
| The JDK's client, and a virtual thread for each call | 4,768 | 1,705, 1,670, 1,136 | 20.2, 20.2, 9.1 | 2,327 |
| The load generator's Netty client, `DomainSession` | 4,413 | 830, 802, 777 | 8.0, 8.3, 7.0 | 1,891 |
| Routing on Jetty's thread, and the response on one of 8 Netty loops | 3,805 | 746, 732, 765 | 4.6, 5.0, 4.9 | 1,593 |
| No reserved threads in Jetty, and a soft heap limit of 384 MiB | 3,618 | 653, 735, 890 | 3.2, 3.7, 3.2 | 823 |
| The warm-up, which reached its limit of 10 s | 1,946 | 716, 615, 637 | 3.0, 3.5, 3.2 | 948 |

At 1,500 setups/s, again side by side, the first row took 2,667 µs in the first burst and then 1,085, 762 and 857, with 7.4 to 7.8 switches. The last row, with an earlier form of the warm-up, took 723, and then 394, 451 and 505, with 2.4 switches.
So the client is most of the gain in CPU time. The next two rows remove hand-offs, and their gain in CPU time is within the noise.

- **One hand-off remains,** from Jetty's selector to the origin's event loop. A call leaves these threads only if it must ask the origins for an ID or a site, or is no call about one feed.
- **The Netty client needed what the JDK's had done:** `https_proxy`, DNS lookups off the loop, a changed CA file, and the replacement of a connection that the network has dropped.
- **One event loop was probably too few.** The second row had only one, and its cold first burst queued for up to 7 s in both runs. There is now one for every two cores, up to 8.
- **The warm-up** relays calls through a second gateway in the process to mock origins, until the compiler has settled. That took 50 to 70 CPU seconds with the start, on this machine. Calls to real brokers would cost the carriers log entries.
  With one server and 8 calls in flight, the first real burst still had 136 deoptimizations. Alternating 8 and 200 calls gave 116, and new servers in each round with the real token check 68. Each is one run.

| Rejected | Why |
| --- | --- |
| Only the C1 compiler, which needs no warm-up | 1,572 µs against 2,860 in the first burst at 1,000/s, but 1,178 against 756 in the third |
| Netty as the server too | Not built. It would remove the last hand-off, but also Jetty's limits and URI checks. |
| Fewer polls of the events | Not built. The followers take under 20 µs per call, and larger pages would occupy an origin's state thread for longer. |

Two faults showed only on the saturated machine, in the acceptance tests:

- **Two concurrent purchases with one ID were both booked.** The second read the index before the first was recorded, and the claims after they were dropped. The claim now reads the index again.
- **Webhooks fell behind a receiver that closes each connection.** The JDK's client reused about 180 closing connections in about 2,800 deliveries, and each cost the retry delay of 500 ms. A lost connection is now retried once without a delay.

A review found three more in the Netty client:

- **A response was copied again for each frame,** about 2 GB for a body of 8 MB, on a loop that other origins share. The frames are now joined once.
- **No timeout covered the wait for the node's `SETTINGS`.** A connection that was dropped just after its TLS handshake was never replaced.
- **A socket that could not be created ended the reconnections to its node,** since Netty never closes its placeholder channel. This case has no test.

## Other choices

- **Jetty** serves HTTP/2, which the JDK's server lacks. The node's own Netty server is tied to its state thread and its forwarding. The console's handler now runs in either server.
- **Polls pause for 250 ms.** Each poll costs its origin a log entry, and would return at once during a kickoff. A webhook is that much later.
- **One file for each subscription, and a file lock for the delivery.** A second gateway on the same directory takes over when the first dies. A position is stored twice a second, so a kill repeats up to that much.
- **A webhook's ID** is a hash of the origin, the customer and the sequence number, so it is the same from any gateway.

`scripts/bench-gateway` compares kickoffs with and without it.
