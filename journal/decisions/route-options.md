# Route options and risk groups of a feed

## Problem

A feed could not limit its delay or avoid a carrier, and a "diverse" backup could lie in the primary's cable. In a trial as a broadcaster, a column
`max latency ms` became a label and both rows were confirmed, and columns `repeat` and `until` booked one week.

## Where the options live

The feed's row has them. Every change derives its effective request from that row when it is planned, so the search reads one field, and a
revision rewrites no booked reservation. A feed of one reservation has no row, and its receipt returns the request after a restore.

| Question | Options | Choice |
| --- | --- | --- |
| A backup's request has options | Set the feed's: the booked primary could then miss them. Override for the leg: an exclusion could be dropped by accident. Narrow for the leg. | Narrow. The difference concerns both legs, so the feed takes it. |
| A revision tightens a limit | Only store it: the feed would show a limit that it misses. Buy all legs again: changes the ID and perhaps the price of a leg that was fine. Move the legs that miss it. | The last. If a quote finds no route for those alone, all legs are routed again. |
| `exclude_domains: []` | Ignore it, as for `path`. Clear the list. | It clears in a revision or replacement. The schema is nullable, so a generated client does not send it by default. |
| An unknown excluded domain | Accept; 400 | 400, since a typo would exclude nothing |
| `delay_us` of a reservation | Store it: a field more in each row, and in the codec that appends a decision. Derive it from the directory. | Derive. It follows a carrier's correction, and a plain setup logs and sends no further byte. |

## A risk group that is declared later

`health` is computed from the present directory, so a read is right at once. The events need a pass over all feed rows, because no index leads from a link
to the feeds of a remote origin. A pass at each election would read the whole history, so the header keeps a digest of the groups that the events reflect.

The origin does not move such a backup by itself: nothing is out, and a move costs money. At first the shared group also made every extension fail for lack of
diversity, which would have ended a match at 90 minutes. A feed whose legs share only a group now prefers a diverse route, and falls back to its present ones.
That fallback uses `may_share_links`, which the planner also took as proof of an outage. So after one extension, an empty revision was confirmed and moved nothing. The flag now proves that only
if the legs share more than a group. A second flag would also keep the tolerance for a feed that an outage has moved into a shared group, but needs a new stored field.

## What the model test found

`RouteOptionsModelTest` enumerates the pairs of four routes, and requires that a revision is confirmed exactly if one meets its limits. 1 of its first 60 seeds
had a false refusal. Each part of a primary with extra time searched for a pair of its own, the parts took different halves of the same pair, and the
backup that spanned them had to avoid both. All parts now take the route that is quoted for the first. 600 seeds pass since.

## Schedules

The label that stores an applied row has 256 bytes, of which 14 labels can use about 245. One hash for all four options would always fit, but an edit of one cell
would then undo an option that was set in the console. Each option that is set has a hash of its own instead, and a row may have 15 labels and options together.

## Presets

Delays and cables are drawn after all other values. Without the two fields, the output of all three presets equals that of the previous release. The delays of `jelvane` are 0.17 to 19.6 ms,
with a median of 5.4 ms, and 249 of its 400 links are in 12 cables. The first link of each border is in none, so no diverse pair is lost.
