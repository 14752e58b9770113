# Syncing a revised schedule (94677eb)

A match that moved by two hours competed with its own booking, and a deleted row stayed booked because nothing tied a reservation
to a sheet. `book --sync` must release deleted rows, and never anything else.

## Which bookings a file owns

| Option | Verdict |
| --- | --- |
| Every booking of the customer | Not built. One desk's sheet would cancel another's. |
| A state file beside the sheet | Not built. It is lost with the machine, and can disagree with the brokers after a crash. |
| A label with the file name | Not built. A revision is often renamed, and next week's `fixtures.csv` would release this week's feeds. |
| The label of any booking that shares a request ID | Not built. An excerpt of one row would release the rest. |
| A shared ID, and either the same file name or half of the schedule's feeds | Chosen. When in doubt, it releases nothing. |

Unrelated sheets that reuse IDs such as 1 to 20 still look like revisions of each other; the plan shows that before it is applied.

92ab653 set no label, so its deleted rows were not released. Releasing every unlabelled booking would cancel those made by hand, and
labels cannot be added without a replacement. But its results file lists what the sheet booked, so that file now decides, under the same
rule of a shared ID (2f7f02a). Without the file, the plan names the candidates and releases none.

Labelling every row had a cost that was not foreseen: a plain `PUT` that repeated a booked row got 422, which an acceptance test
found. A retry may therefore omit its labels.

## Repeating after a crash

There is no local state. A run lists the reservations and takes the first unused `ID:rN`, so a request that is still in transit
from a killed run meets its own ID. A group's ID is a hash of its members' IDs. A sync of 10,000 changes that was killed after 6 s
left 6,469; the next run applied those, a third found nothing to do, and `audit` passed. The price is a listing of the whole
history, because a refused revision cannot be found from the booked one.

Extensions are found through `replaces` and `extends`, not through the origin's `extensions` list, which a replacement takes over
only if it keeps its end.

## Times

Two runs on the `small` preset, with a load average of 24 to 56 on 32 cores from other builds. They include the command's start;
`directory` alone took 1.7 s. The goal of 10 s for 10,000 rows is not shown for a sheet in which every row changes.

| Command | First run (s) | Second run (s) |
| --- | --- | --- |
| 15 rows: book; move by match; release 10 by label | 3.1; 3.3; 2.7 | 2.9; 3.5; 3.0 |
| 10,000 rows: add all; nothing to do; quote all changes | 10.7; 6.3; 7.9 | 8.3; 5.6; 9.8 |
| 10,000 rows: move all, singly; in groups of 10 | 15.8; 11.4 | 14.7; 14.6 |

Then on an otherwise idle VM with 8 cores, which ran the 18 JVMs of `small` and the command. Seconds for 10,000 rows with `--sync --yes`;
median (range) of three alternating runs, each on a new cluster. **A move still misses the goal there.**

| | f4813b8 | bbca1a5 | f4813b8, groups of 10 | bbca1a5, groups of 10 |
| --- | --- | --- | --- | --- |
| Add | 9.9 (9.7-10.8) | 9.2 (8.3-9.3) | 9.8 (9.1-10.5) | 9.0 (8.8-9.8) |
| No change | 4.7 (4.5-4.8) | 4.0 (3.6-4.2) | 4.6 (4.0-5.4) | 4.1 (4.1-4.3) |
| Move | 20.8 (18.0-21.0) | 18.1 (16.9-18.2) | 22.5 (21.1-22.6) | 14.8 (14.7-16.5) |
| Release | 10.3 (10.1-10.4) | 9.6 (9.5-9.7) | 10.1 (9.8-10.5) | 10.0 (9.1-10.7) |

The first guess was the command, which used 25 CPU-seconds. A timeline showed 5 s before the first request, 13 s in which the leaders of the two
origins each used a whole core and the nodes together six, and 2 s for the credits. The nodes spent 8.5 ms on a replacement and 3.3 ms on a new
reservation, so the brokers' cost of a replacement stands in the way.

| Change | Effect |
| --- | --- |
| Credits from a listing, not a `DELETE` each; the listing is read while rows are parsed; only one subcommand is built | Together, in one run: move 19.0 to 17.7 s, no change 4.4 to 4.2 s. Not timed separately. |
| At most 512 reservations in flight for an origin, not 256 groups | Before, one origin idled for 5 s near the end, probably after a 429; the timeline no longer shows that. |
| The leader caches rows that it has read (6a18198) | Repeated reads of the old reservation were 29% of its state thread. Not timed alone here. |
| SerialGC with a 256 MiB young generation for the command | No gain in one run; dropped. |

With nodes from the native image (`BWBROKER_NODE_RUNTIME=image`, eb85b4a, three runs, not alternated), singly and in groups: add 5.7 and 5.8 s, no change 3.6 and
3.3 s, move 11.8 (11.7-12.3) and 11.5 (11.1-12.0) s, release 8.0 and 8.2 s. The 36 JVMs of `medium` needed 22.8 s (21.6-23.3) to move singly. The full federation was not measured.

## Price limits

The console limits a purchase to its quoted price, and a replacement inherits that limit, so a sheet could not upgrade a feed that had been
extended there. Always sending the largest limit would also let a reroute spend without bound. After a refusal for price, a sync therefore
quotes without the limit and sends the quoted price as the new one.

## The console's list (f8e116b)

An event has only a request ID, so each costs a `GET`. Following a kickoff that way would double the origins' calls. The console
reads at most 200 reservations a second from each origin, leaves the rest to its periodic listing, and says so.
