# Journal

`decisions/` has one file for each design decision: the problem, every option with its numbers, and what failed. An entry describes the code of its time, and a later one may replace it.
`bugs/` has the causes and fixes of bugs, by area and ID. `runs/` has the results of measurements and reviews of one commit.

## Protocol

- [Signalling: pipelined two-phase commit with the origin as coordinator](decisions/signalling.md)
- [Contention for the last capacity](decisions/contention.md)
- [All-or-nothing groups](decisions/groups.md)
- [Replacing a reservation](decisions/replacements.md)
- [One transaction and one outbox](decisions/transaction-and-outbox.md)
- [Two replication rounds](decisions/two-rounds.md)
- [A complete route search](decisions/route-search.md)
- [Routes by price and delay](decisions/route-prices.md)
- [Wrong clocks, and the time of a release](decisions/wrong-clocks.md)
- [False outages and terminations](decisions/claimed-disruptions.md)

## Feeds, outages and money

- [Feeds](decisions/feeds.md)
- [Route options and risk groups of a feed](decisions/route-options.md)
- [Events, outages, terminations and write-offs](decisions/disruptions.md)
- [Large outages and write-offs](decisions/outage-load.md)
- [A cable cut](decisions/cable-cut.md)
- [The rate of a sweep](decisions/sweep-rate.md)
- [Reconciliation](decisions/reconciliation.md)
- [The cost of rules, tariffs and configuration changes](decisions/rule-cost.md)
- [A feed stores what its customer has asked for](decisions/feed-segments.md)
- [Adding a backup may move the primary](decisions/backup-moves-primary.md)
- [Presumed credits and adjustments](decisions/presumed-credits.md)

## Load

- [Overload: retransmission, shedding and the deadline](decisions/overload.md)
- [Flow control: a queue at the origin behind a window](decisions/flow-control.md)
- [Credit instead of delay-based windows](decisions/credit.md)
- [Distance: windows from each path's rate and round trip](decisions/distance.md)
- [A deadline that counts from the last progress](decisions/progress-deadline.md)
- [The entry interval, and the second after a peak](decisions/entry-interval.md)
- [Thousands of followers of one event feed](decisions/event-followers.md)
- [Keeping callers from occupying the state thread](decisions/edge-loop.md)
- [Markers instead of timers, and one queue for all work](decisions/path-markers.md)
- [The time of a release that cannot be recorded yet](decisions/waiting-releases.md)
- [A busy leader stays the leader](decisions/busy-leader.md)
- [Bounded turns of the state thread](decisions/bounded-turns.md)
- [A leader with a throttled uplink](decisions/throttled-leader.md)
- [Measuring the uplink in the kernel, and links that deliver in bursts](decisions/uplink-measurement.md)
- [Changes at the limit on live reservations](decisions/live-limit.md)

## Replication and storage

- [Replication engine](decisions/replication-engine.md)
- [The leader's uncommitted state, and what stays in memory](decisions/leader-state.md)
- [Handing over from an impaired leader](decisions/leader-health.md)
- [Several entries in flight between data centres](decisions/entries-in-flight.md)
- [Preferred leaders, and a site that is cut off](decisions/preferred-leaders.md)
- [Changing the members of a serving domain](decisions/membership.md)
- [Where the time of a failover goes](decisions/failover-times.md)
- [Restarts, packet loss and reused terms](decisions/failover-and-reused-terms.md)
- [The Raft log on disk](decisions/log-storage.md)
- [The history store](decisions/history-store.md)
- [A store that appends](decisions/appending-store.md)
- [The kept log records are the ledger](decisions/ledger.md)
- [Lost disks](decisions/lost-disks.md)
- [Old disks without a witness](decisions/old-disks.md)
- [Long life: 2 million requests in one domain](decisions/long-life.md)
- [Compact calendars](decisions/compact-calendars.md)
- [Stored calendars, and a backup of any size](decisions/stored-calendars.md)
- [A reserve on each disk](decisions/disk-reserve.md)

## Recovery

- [Recovery from the neighbours](decisions/recovery-from-neighbours.md)
- [Rollback detection without a timeout](decisions/rollback-detection.md)
- [Rotating the secret behind offers and receipts](decisions/secret-rotation.md)
- [A recovery that loses nothing and ends](decisions/large-recovery.md)
- [Recovering groups, replacements and outages](decisions/recovering-groups.md)
- [Witnesses](decisions/witnesses.md)
- [Deposits of whole rows](decisions/whole-rows.md)
- [Where a scan starts](decisions/scan-start.md)

## Speed

- [What limits a kickoff on one machine](decisions/roofline.md)
- [CPU per setup at ten times the domains or reservations](decisions/scaling.md)
- [Authenticated metrics](decisions/metrics.md)
- [Traces of setups](decisions/setup-traces.md)
- [Pacing of log entries](decisions/pacing.md)
- [Pacing by processor pressure](decisions/pressure-pacing.md)
- [One time budget for a setup's three rounds](decisions/request-deadlines.md)
- [What an entry costs, and pacing by the wait for a processor](decisions/replica-polls.md)
- [Cost of an entry, and elections under starvation](decisions/replication-cost.md)
- [A cheaper entry: the library's polls, the inode write and the disk's stalls](decisions/entry-cost.md)
- [The CPU of a setup near capacity](decisions/cpu-per-setup.md)
- [The sustained rate is far below the capacity](decisions/sustained-rate.md)
- [Why a burst above 27,000 setups/s collapsed](decisions/rate-collapse.md)
- [What an HTTP call costs, in the node and in the generator](decisions/call-cost.md)
- [What a change of a feed costs](decisions/change-cost.md)
- [A short signal path](decisions/signal-path.md)
- [Plain objects and flat codecs on a setup's path](decisions/flat-records.md)
- [The cost of a release, and the final whistle](decisions/release-cost.md)
- [A transit leader's state thread](decisions/state-thread.md)
- [I/O threads for a node with cores of its own](decisions/io-threads.md)
- [Peer I/O path: sockets and BoringSSL without Netty's pipeline](decisions/peer-io-path.md)
- [The first burst after a start](decisions/cold-start.md)
- [JVM settings of a node](decisions/jvm-settings.md)
- [Optimized code on a shared machine](decisions/optimized-code.md)
- [One copy of optimized code for 240 nodes](decisions/native-image.md)
- [Huge pages for the image's code](decisions/huge-code-pages.md)
- [Equal code addresses in all images](decisions/shared-addresses.md)
- [The start of a burst, and the image's heap](decisions/burst-start.md)
- [The priority of a busy state thread](decisions/hub-priority.md)

## Interfaces

- [HTTP API](decisions/http-api.md)
- [Listings for generated clients](decisions/generated-clients.md)
- [Peer connections: standby connections to neighbours](decisions/peer-connections.md)
- [Ordering descriptors](decisions/descriptor-serials.md)
- [Spreading descriptors](decisions/descriptor-spread.md)
- [Carrier operations](decisions/carrier-operations.md)
- [Web console](decisions/console.md)
- [The gateway keeps no record of a booking](decisions/gateway.md)
- [Roles, expiry, and the customers of a site](decisions/roles-and-site-customers.md)
- [Schedule files](decisions/schedule-files.md)
- [Syncing a revised schedule (94677eb)](decisions/schedule-sync.md)
- [Revised sheets](decisions/revised-sheets.md)
- [A sync merges edits, and asks before it cancels](decisions/sync-merge.md)
- [Reading a workbook's XML directly](decisions/workbook-reader.md)
- [Names, addresses and files on real machines](decisions/real-machines.md)
- [Commands beside an origin that is down](decisions/silent-origins.md)
- [A purchase names the paths of its quote](decisions/expected-paths.md)
- [Working beside one earlier release](decisions/supported-releases.md)

## Structure and tests

- [Modules and layers](decisions/layers.md)
- [Checking the protocol: simulation, mutations and model](decisions/simulation.md)
- [Fault scenarios, the audit and the load generator](decisions/fault-scenarios.md)
- [The `jelvane` preset](decisions/topology-preset.md)
- [Checking replacements, groups and leader faults from outside](decisions/checking-changes.md)
- [Finding overbooking after a domain has lost data](decisions/audit-of-lost-data.md)
- [The audit joins its listings on disk](decisions/streaming-audit.md)
- [The seeded lying neighbour](decisions/lying-neighbour.md)
- [T21: the promise check of CI](decisions/promise-check.md)
- [Testing the data of an earlier release](decisions/release-data.md)
- [Running the checks concurrently](decisions/concurrent-ci.md)
- [Packages of the origin](decisions/origin-packages.md)
- [CI as one queue of jobs on pinned cores](decisions/ci.md)
- [The processor time and the reserved cores of CI](decisions/ci-processor-time.md)
