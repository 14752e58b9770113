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
A row that was booked without the label and then deleted is not released.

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

A change costs two calls: the `PUT`, and a `DELETE` that waits for the old reservation's final credit. `--yes` skips the quotes,
which would be a third.

## The console's list (f8e116b)

An event has only a request ID, so each costs a `GET`. Following a kickoff that way would double the origins' calls. The console
reads at most 200 reservations a second from each origin, leaves the rest to its periodic listing, and says so.
