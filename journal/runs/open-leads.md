# Leads that nobody has followed

Model testers saw these once or read them in the code. None has a reproduction, and a later fix may have removed some.

| Area | Lead |
| --- | --- |
| Restores | A run of mixed calls with restores and rollbacks failed 22 checks, of which only a few were traced, to known losses. A restore shifts a feed's `created_at` by seconds, and `changed_by` can name an older change. |
| Restores | An old copy of a carrier's directory would publish a retired CA again. A neighbour that is imported after `resume` is scanned while the domain serves. |
| Guards | Large bodies with unknown tokens could fill the buffer of callers that have not authenticated. |
| Replicas | A single node's advice to delete the progress file may not work. `ForkDetector` has had no independent test on real nodes. |
| Operations | No alert covers an isolated follower. The systemd unit has never run under systemd. |
| Holds | `chaos rolled-back-disk-worst-case` once kept holds for 13.5 s, with a clean audit, at a load average of 70 to 90 on 32 cores. That resembles replica-8, but the cause was not traced. |
| Upgrades | The repair of a feed that `adc90eb` has migrated splits off a rebooking, which changes that feed's ID. |
| Checks | `ChangeFaultTest` once had a reservation `releasing` after its replacement's 201, at a load average of 100. |
| Feeds | The kept `path` of a terminated primary is not deposited, nor shown. |
| Upgrades | The restore of a backup from before an upgrade under load had four conflicts on one site, probably from releases within the domain that precede the first deposit. |
| Restores | After a restore of the origin, one refund of merged extra time changed, and withdrawn outages of no length were lost. |
| Restores | `GroupPlan.planRemainder` never splits a backup, so the retry of a partly committed revision may differ. The backfill and quota of deposits have had no independent test. |
| Feeds | `reroute_percent` on an `extends` overwrites the feed's value. A primary that is released and bought again loses its `path`. With three legs on two routes, revisions get `no_route` once the primary is terminated. |
| Feeds | A reroute that times out behind stalled holds may store a refusal in each pass. After an upgrade, a new revision once gave the `DELETE` of an old, released extension a false 400. |
| Guards | 80 parallel readers of a large feed get most of that customer's `DELETE`s shed, since both share one queue. A neighbour can add stored refusals without a bound. |
| Console | Release all does not warn of a pending feed. Repeat in a second tab may race with its quote, and report "Nothing was bought". |
| Operations | `reconcile` does not check whether a side is recovering. An interrupted `token revoke` may leave the token in `cluster.json`. |
| Checks | `history_check.py` of the original reproductions reported a few violations of B2, S14, M13, F20 and D5 around rollbacks and write-offs, which were not traced. Several of its other rules are outdated. |
| Guards | Reads of a group without members bypass `LargeLoadQueue`, since `GroupHandler.answerStored` prefetches only its members' feeds. The simulation shows that, but no stall showed on real processes: during 3,000 such reads, with two feeds of 511 reservations, another customer's slowest setup took 0.42 s, without an election (one run). Prefetching the feeds of `changes` too should close it. |
| Feeds | A fuzzer twice saw a `replaces` change the interval unexpectedly, which was not traced. Releasing the running extra time of both legs clears `backup`, so the next `extend` buys none. |
| Money | After a transit domain had written off both neighbours, and both had returned, the origin stated a lower credit for the downstream one than its ledger, apparently by an outage. |
| Guards | When a leader at its connection limit evicts one idle forwarding connection, the follower closes its other idle ones, and may get no slot back. |
| Feeds | If a `replaces` has also changed `mbps`, a feed that takes the time left behind keeps the new bandwidth. One quote for a running feed was 5% above its cost. |
