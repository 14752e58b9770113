# Spreading descriptors

**Problem.** Among 600 domains one new link cost 599 imports by 599 operators. All descriptors shared the configuration's row, which every change rewrote, and which was full
at 3,084 domains. A model that tried the product as a carrier ranked this third of its ten gaps.

**Design.** Each descriptor has a row. A leader signs its own with the list of its neighbours. Each session has one offer in flight: versions, then the requested publications.
A worker thread merges them into an immutable table, and the state thread appends the changed rows.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| How does a carrier that missed a CA's replacement follow? | Keep the signed version of each step; a public endpoint for the descriptor; cross-certificates | Cross-certificates. I first designed the history, but it fails for a leaf, which cannot open its only session, and a restore loses it. One certificate serves TLS, signatures and customers. |
| Does every domain sign at its start? | Yes; only after a change | After a change, or when a neighbour has only its file. Otherwise a start of 600 domains costs 360,000 verifications. A newcomer takes unsigned initial descriptors on its neighbour's word, which a first signature would not improve. |
| Are imported files relayed? | Yes; only with their owner's signature | Only signed. One operator's mistake would otherwise be pinned everywhere. |
| Who confirms a link? | Both ends list it; the other end can object | It can object. Confirmation would drop every link to a carrier of the previous release. An invented link is thus used only until its other end has published. |
| Does the list of neighbours raise the serial? | Yes; a second counter | A second counter. With one, the documented order "export all, import all" would race with the gossip, and get 409. |
| Two claims of one ID | Reject the descriptor; omit the ID | Omit it, and check again after each change. A moved site can arrive in either order, and a rejection would block the claimant's next CA. |
| A flood of invented domains | A quota for each neighbour; sponsors' signatures; eviction by branch | Eviction. Honest relays hide the source, a leaf learns everything from one neighbour, and a liar can sponsor itself. But it can attach domains only behind itself. Below the limit they stay: nothing tells them from real ones. |
| A restored domain | Publish at once; once it admits | Once it admits. The first repeated change would otherwise close the borders that are not repeated yet. It also keeps a neighbour's removed link until then. |

**A wrong guess.** `cluster up` warned "has not imported the link" in 2 of 20 starts, and I suspected a deposed leader. A read runs before its barrier, so a first leader listed the peer
network's neighbours before that had the directory. The empty list also passed for "all sessions are open". The listing now comes from the configuration.

## Measurements

One run of `scripts/bench-directory`: 600 nodes of the native image on 32 shared cores, whose load average was 35 before it. That was before the limit of two offers a second,
which delays no first change. The start printed no warning about an import, where it had printed 106.

| New site | Confirmed from the median origin | From the last of 600 |
| --- | --- | --- |
| 1 | 2.3 s | 2.8 s |
| 2 | 2.8 s | 3.6 s |
| 3 | 3.8 s | 4.7 s |

A change still copies the list of descriptors on the state thread. In a warm JVM under the same load, with seven links for each domain:

| Domains | Applying a row | Finding the neighbours | Topology and router |
| --- | --- | --- | --- |
| 600 | 1 ms | 1 ms | 6 to 8 ms |
| 10,000 | 4 to 9 ms | 6 ms | 45 to 60 ms |

So the worker builds the topology of a relayed change too.
