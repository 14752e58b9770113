# A sync merges edits, and asks before it cancels

At afa51d9, `book --sync --yes` made the bookings equal the file, whatever the file was. A truncated CSV released 8 of 10 reservations, two of them on air.
A sync also undid changes from the console, adopted any schedule of which the file had half the rows, and released the deleted rows of a refused match.
c418589 moved the commands onto the origin's feeds and changed these rules.

## Telling an edit from a change elsewhere

| Option | Verdict |
| --- | --- |
| Compare with the previous results file | Not built. It is missing on a colleague's machine. |
| Store a hash of the row in a label | Not built. An edit of a `Notes` cell would then undo every change that was made elsewhere. |
| Store the row's values in a label, and merge column by column | Chosen. The label commits with the change, so a crash cannot separate them. |

The label has about 110 bytes. 256 of them do not fit into a request of 64 KiB beside the rest, so groups above 128 reservations go without it.

The first version assumed that a row includes the feed's extra time if its new end equals the feed's end. That also holds when a feed with 30 minutes of
extra time is delayed by 30 minutes, and the extra time was lost. The row's duration must now have changed too. A run on data from afa51d9 showed that a
repeated `extend NAME` extended again, since the old extension is no revision. The command now also looks for the reservation `FEED:NAME`.

## Consent

A file that is cut at a line end cannot be told from one with deleted rows. Asking for every release would break each script that deletes a row, so the
limit is a fifth of the schedule, and at least two feeds. Both numbers are judgement and were not tuned. A cut that loses less, and nothing on air, still
releases those rows. `--max-releases` takes a count, so that a script cannot turn the check off without naming a bound.

## Cost

`scripts/bench-schedule`, with 10,000 rows on `small`, alternately, in seconds. Other work kept the load average at 74 to 119 on 32 cores, so only large
differences mean anything.

| Step | afa51d9 | c418589 |
| --- | --- | --- |
| Book | 8.6, 7.0, 7.5 | 5.3, 8.9, 5.0 |
| Sync without a change | 3.3, 3.3, 4.2 | 4.1, 5.9, 5.1 |
| Move all | 12.7, 19.1, 17.7 | 19.7, 39.9, 18.1 |
| Edit a label of all | 13.2, 19.1, 19.0 | 9.8, 9.4, 7.5 |
| Sync another file of one row | 3.1, 4.3, 5.5 | 2.8, 3.3, 2.2 |
| Release all but one | 9.4, 7.8, 16.7 | 14.6, 16.2, 10.7 |

Moving and an unchanged sync were slower in every pair, and a fourth pair of moves took 7.9 and 41.9 s. Each row is now a revision with a record of its own,
and each answer has the feed beside its reservations. A profile of the origin's leader showed no single dominant cost; this was not pursued.

Beside 100,000 other reservations, a sync of three rows took 8.7 to 9.3 s before and 3.3 to 3.7 s after. It no longer downloads them, but the origin
still scans them for the schedule's label, which has no index.

The expectation that the commands would shrink was wrong. The planners of reservations are gone, but the merge, the consent and the feeds' output take their place.
