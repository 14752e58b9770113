# A feed stores what its customer has asked for

## The problem

Model testers kept finding new bugs in feeds, and each fix had a limit that became the next bug: feed-47 left feed-48, and feed-49 left feed-50. The origin stored one interval, and after each call
guessed the new one from the reservations that had survived.

| Bug | What happened | Cause |
| --- | --- | --- |
| feed-50 | The release of the last extension also dropped a terminated one before it. | A released and a terminated gap looked alike. |
| feed-48 | A part that was released during the commit of an extension was bought again. | A revision assigned an intent that it had planned earlier, and three methods patched that lost update with timestamps. |
| feed-61 | `replaces` of extra time got 400 "was released" after a move. | Extra time lived in reservations, and was handed between them by hash, at most 32 entries each. |
| intent-6 | A feed read `ok` at 8 Gbps with 1 Gbps booked. Another lost its backup with both legs' extra time. | The feed took the time of a part but not its values, and health ignored bandwidth. A backup existed only while it had a live reservation. |
| intent-1 | An extension's `reroute_percent` replaced the feed's. | Every member was copied into the feed. |
| cli-77, cli-71 | `release` cut a row's own time, and `--overwrite` could not end running extra time. | Neither the command nor the origin could tell extra time from the match. |

## The design

`FeedIntent.segments` has a list for each leg. `IntentEditor` has one edit for each kind of call, and `FeedPlanner` turns segments and reservations into a plan. A reservation only says which
segment its ID stands for. `FeedTerms` decides which calls set the feed's labels and limits, and how purchases inherit them.

| Question | Options | Choice |
| --- | --- | --- |
| Is the interval derived? | (a) The span of the primary's segments, with a flag on those that `replaces` has left behind. (b) Stored, and moved only by edits of the segments. | (b). An old row then reads the same by construction, and a feed whose primary is released keeps the time of its backup. |
| A `DELETE` during a decided revision | (a) It waits, and so depends on the carriers of another path. (b) A three-way merge, which stores two more lists in each group. (c) The revision is an edit of the present row, and the releases since its plan are applied again. | (c), with `Feed.recent_releases`. Extensions and replacements commute with a release, and need nothing. Only the release of extra time that the revision moves waits, since other reservations will carry it. |
| Receipts | (a) They carry the segments, up to the 1 KiB of an intent. (b) They carry none. | (b). Deposits have whole rows. Without one, the known segments follow a receipt's intent as they follow a revision. |
| Old rows | (a) A sweep at the upgrade. (b) Conversion on each read until the next change. | (b), in `LegacySegments`. It needs no progress record, and also covers old backups and deposits. |
| cli-71 | (a) The command releases each segment by its ID, which is not atomic with the row's group. (b) The origin accepts a past `end` that cuts only extra time. | (b). Any other past `end` still gets 400. |

## What did not go as planned

- The first plan had no reservation in any edit. Two documented rules need them: the release of all that remains of a backup removes it, even if a termination took the rest, and a reservation's ID stands for its present time.
  `FeedEditor` therefore resolves an ID to a time, and only then edits.
- Simply keeping a backup whose extra time was released would have fixed intent-6, and broken the first of those rules. The leg is now removed, and returns when the primary's end falls back to it.
- A feed whose primary is terminated no longer follows an `extends` of its backup, since that made the interval depend on a termination.
- `replaces` of extra time that had moved earlier counted its duration from the start of its reservation, so 40 minutes gave 50. It now counts from the segment.
- An old row has only the hash of an ID whose reservation a move has released. Calls resolve it, but the segment shows no `request_id`.

## Tests

`FeedIntentModel` computes the interval, the bandwidth and the segments of both legs from the calls alone. `FeedIntentModelTest` compares them, and the booked time, after each call, race, termination, reroute and failover, and passed 4,000 seeds.
[Its replacements of other times](../bugs/feed/feed-overlapping-parts.md) found further bugs.
`FeedIntentTest`, `NamedPartTest` and `SyncIT` have the cases of the table.

## Extra time that earlier releases did not record

Earlier releases did not record all extra time. A call that names such an extension gets 400 and changes nothing, so shorten the feed with a revision. That concerns all but the last 32 extensions that
one move has merged, and those that a release of format version 3 has moved, unless the move has stretched the last extension, or is the feed's last change and has kept its duration.
