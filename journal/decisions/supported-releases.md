# Working beside one earlier release

## Problem

The product worked beside three earlier releases. That took about 600 lines of product and 850 of tests, and three old builds in CI. Seven known issues
(recovery-25, console-16, feed-29, upgrade-2, -5, -10 and -13) had no fix, because the fault was in the old release. All releases called themselves `0.1.0-SNAPSHOT`.

A release now works beside the previous one, `4c695a28`, and opens the stored data of all. An earlier peer must be refused, since the code that made it safe is gone.

## Recognizing an earlier peer

| Option | Result |
| --- | --- |
| Raise the version in `HELLO` | It is 1 in every release, and `4c695a28` closes a connection with another one. |
| The version in a session's first `SignalBatch` | `adc90eb` and `4c695a28` both send 3. |
| The broker inspects the evidence | `92ab653` sends none. In the simulation a signal can overtake it, so the broker cannot conclude anything from its absence. |
| Report a session only after the peer's evidence | Both ends would wait for each other. An announcement before that costs a round trip in each failover. |
| The session's first frame must contain evidence | Tried first. `chaos charge-drift` loses 2% of all signals, and so made a current neighbour unreachable. |
| **The session itself announces version 4 in its first frame; `4c695a28` is known by `last_deposit` in its evidence** | Chosen. `92ab653` is silent while idle, so a third heartbeat before any signal also counts. |

Until that frame arrives, the broker counts the neighbour as connected and may send to it. None of the neighbour's signals reaches the broker.

## Refusing it

Closing the connection alone would repeat: a leader without a session dials every 100 to 400 ms. Keeping the session and dropping its frames would
make the old peer wait for timeouts, instead of routing around us. So the leader closes the connection once, and does not select that term of the neighbour again.
The next connection stays open as a standby. An upgrade restarts the neighbour's leader, which changes the term.

The check of a leader's health must count such a neighbour as reachable. Otherwise the followers, which do reach it, would take over in turn.

Measured with an origin of three nodes, beside a real node of each of the three releases, for about 30 s: one `neighbour_unsupported` line, no change of term, `unreachable` in both
directions, and a 201 after the neighbour's upgrade.

## What stays

The plan was to delete `parts_dropped`, with which a domain accepts a `COMMIT` that lacks the parts of its offer. But an origin on `adc90eb` behind a transit domain on `4c695a28`
cannot be recognized. Its decided `COMMIT` would have a wrong MAC for good, also after its upgrade. The guarantees also bound what a dishonest domain gains by dropping parts, and stored commits need
the flag anyway. It stays.

`ConfigChange.adds_only_newer_cas` is no longer written, but the listing of stored changes still shows it.

## Copying a store between releases

An importer asks a follower first. During an upgrade, a lagging node of `4c695a28` would thus get a chunk of version 5 and stop. Labelling such chunks as version 4 does not help: an upgraded follower writes
version 5 into the state's header as it applies the old leader's entries. A chunk request now ends with the importer's format version, which `4c695a28` ignores. An upgraded node refuses a request without it,
and the importer turns to the leader, which is upgraded last.

## The stored data of `4c695a28`

The archive has that release's answers to every `GET`, and the results of further changes that it made on a copy. The test was first run against `4c695a28` itself, to learn what a restore may change:

- It waits for a neighbour that the backup has written off, so the test's restore starts that carrier.
- It renumbers the ledger, and loses the decisions of refusals and an outage that was withdrawn before its start. The test compares everything else.

The rolling upgrade had a second workload without races, and accepted either credit after a race. Both were for older peers. It now runs the racing workload with exact credits.
