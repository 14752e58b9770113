# Events, outages, terminations and write-offs

Commits `ffa5617` and `ccda606`.

## Events

| Option | Verdict |
| --- | --- |
| Derive the operators' feed from the charge and credit rows | No extra row per commit, but two tables must be merged by seq, and a charge lacks the interval and the links. Dropped once the store packed sequences into blocks (`a82935b`). |
| `seq` from the clock | Survives a restore by itself, and hides other customers' volume. Dropped: a reader cannot see a gap, and a wrong clock sticks. |
| A counter for each feed, and a floor from the clock while the domain is suspended | Taken. |

Events need a time that every replica agrees on, so a log entry now has one. Entries of format version 1 have none and cause no event, which keeps the
replicas of a half-upgraded domain equal.

## Finding the affected reservations

An index by link would cost every setup a row. The allocation row instead names its attempt's term and sequence, a prefix of the segment's key. The scan
reads the live allocations off the state thread. One allocation of format version 1 makes it read every segment.

## Who frees first

Waiting for the origin's `RELEASE` is simplest, and lets a non-paying origin keep the capacity by silence. Releases already allowed each domain its own
time, so the terminating domain releases at once.

## Credits

With the setup fee kept, or the credit rounded down, a reroute at equal rates exceeds the original total by a few micros and is refused for its price.
So the fee is credited and the delivered share is rounded down. A claim of an outage is not signed end to end: domains share no keys beyond
their neighbours. A lying neighbour can thus escape the refund tiers. That is open.

A ledger has one credit for each reservation. An impaired one that stays is therefore released at its end, instead of being credited in parts.

## A write-off during a commit

The origin's request has charges upstream and can never be confirmed. Reporting `refused` would break the fourth promise, and `confirmed` the second. It
stays `pending`.

## Found by the random simulation

Seed 785 of 3,000: with its clocks three days ahead, an origin clamped an outage to an empty interval, and would have released the feed as ended. Both now
use the verified time.

## Rerouting a busy link

`scripts/bench-outage --domains 15` (`5358cc8`) on one 8-core virtual machine, where the kickoff of 750 setups/s alone takes 5.3 to 5.9 cores.
The feeds come from 6 origins, and a tenth of those that the script books have a diverse backup. Times run from the owner's `PUT` until the customer's
feed delivers the event. Each row is one run. "Cold" is the first outage after a start, and includes preloaded feeds. "Kill" kills the leaders of the
owner and of one origin after 0.5 s. Every feed was replaced in every run, and audit and reconciliation passed after each series that ran to its end.
Every failed link had parallel links, so refusals for price or capacity were not measured. Neither was the full preset.

| Code | Feeds, setups/s | Run | Last `impaired` | Last running | Last | Timeouts | Kickoff p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 5,000, 750 | cold | 3.5 s | 14.8 s | 14.8 s | 2,350 | 12.7 s |
| | | cold, other machine | 6.3 s | 21.8 s | 21.8 s | 4,442 | 23.7 s |
| | | warm | 2.2 s | 9.6 s | 9.9 s | 209 | 10.2 s |
| | | kill | 3.7 s | 15.9 s | 16.6 s | 3,370 | 13.5 s |
| Only a window, of at least 16 | 5,000, 750 | cold, with a profiler | 2.9 s | 13.3 s | 14.0 s | 0 | 1.2 s |
| | | warm | 1.8 s | 9.7 s | 11.6 s | 0 | 0.26 s |
| | | kill | 3.0 s | 11.3 s | 12.8 s | 0 | 0.43 s |
| `120c521` | 5,000, 750 | cold | 3.3 s | 9.3 s | 9.8 s | 0 | 4.6 s |
| | | warm | 1.9 s | 5.1 s | 7.5 s | 0 | 3.6 s |
| | | kill | 3.6 s | 6.3 s | 9.0 s | 0 | 2.0 s |
| `120c521` | 5,000, 100 | cold | 3.1 s | 7.2 s | 7.9 s | 0 | 0.72 s |
| | | warm | 1.8 s | 3.9 s | 6.3 s | 0 | 0.38 s |
| | | kill | 2.8 s | 4.4 s | 6.8 s | 0 | 0.41 s |
| `120c521` | 1,302, 750 | cold | 1.1 s | 3.8 s | 3.8 s | 0 | 2.1 s |
| | 1,274, 750 | cold | 1.4 s | 3.3 s | 3.3 s | 0 | 1.5 s |
| | 1,250, 750 | warm | 0.8 s | 1.8 s | 2.6 s | 0 | 1.0 s |
| | | kill | 1.7 s | 2.1 s | 2.6 s | 0 | 1.0 s |

On this machine 5,000 feeds are reported within 5 s, but not rerouted. A quarter of them, which matches the quarter of a kickoff, are.

- Each origin started 256 reroutes at once, and 256 more every second, in the customer's own share of the window. Most ran into the deadline of 4 s.
  They now have a window that follows their duration, and a share of their own.
- The least window trades the two delays. With 16 the kickoff suffers less. 64 was taken, because a feed that is down is more urgent than a new setup.
- The owner read all segments before its answer and its first notice, 1.1 to 2.1 s. It now answers from the allocations in 0.1 to 0.2 s, and reads the segments in batches.
- The profile showed quotes, probably because another route of equal length often exceeds the price limit. A parallel link is now tried first.

The last three were measured only together. Left: reading the replaced segment takes 15% of a transit leader's CPU, and the first outage runs cold code.

## The cost of followers

The same machine and kickoff, in alternating runs, with 30 followers: one on every customer's and operator's feed, in a Python process on the same cores.

| Code | p99 without, ms | p99 with, ms |
| --- | --- | --- |
| Before | 72, 66, 85 | 182, 106, 150 |
| A delay of 200 ms for every long poll | 43, 47, 41 | 71, 56, 65 |
| `120c521`: answers of one feed 250 ms apart | 59, 64, 86 | 84, 88, 95 |

Only a poll that had waited was delayed, so a follower of a busy feed polled without a pause. A fixed delay would also postpone a lone event.
The nodes' CPU per setup now shows no increase (7.1 to 7.8 ms in both). The p99 is still 10 to 26 ms higher; the followers' own CPU was not separated from that.

## Withdrawn outages in a release

Each domain adds its outages to a `RELEASE`. It also ends those that it had withdrawn before that second, unless the release belongs to a replacement or a group, whose price limits have counted on their credit.

## Signals after a recovery or a write-off

After a [recovery](../../docs/carrier/recovery.md#what-no-neighbour-knows) the origin sends `VERIFY` for each outage until its owner
answers `DISRUPTED`. A domain that writes off a hold sends an `ABORT` with the write-off until it gets `ABORTED`.
A notice that must wait for a request's outcome gets a `NOTED` with `deferred`, so that its sender repeats it without taking the path for silent.

The `RELEASE` of a termination without the origin only frees. The credits wait for the origin's `RELEASE`, which has the outages and the outcome. A write-off cannot wait, so the owner of an
outage also sends a copy of each notice to the last domain.

An attempt that a write-off has ended gets no further `COMMIT`. Its `INQUIRE` is answered with `ABORT`, its `RELEASE` aborts a hold, and a repeated `COMMIT` is answered with `DISRUPTED`.
A domain keeps each release whose answer it has presumed, and the `ABORT` of each hold toward the neighbour, and sends them when that returns.
