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
