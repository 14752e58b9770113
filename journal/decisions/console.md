# Web console

## Problem

A viewer wants one picture of 60 domains that share no state, and must see no more than their credentials allow.

## Where it runs

| Option | Consequence |
| --- | --- |
| Each node serves the page, and the browser calls the brokers | The browser must trust 60 private CAs and hold 60 tokens, and every node needs CORS and the page's code. |
| A shared console service | It would hold every carrier's token. |
| **A local process with the viewer's own tokens** | The brokers enforce access as for any client, and no token reaches the browser. |

Only the last was built. Other users and web pages can reach a loopback port, so it needs a session. The link carries a
one-time key, since it appears in a command line. The session token is sent in a header, because cookies ignore ports.

## The list

Origins list by cursor and have neither text search nor a change feed. Merging their pages on demand could not search, and
sending everything to the browser would mean tens of megabytes. So the console process keeps an index and returns 50 rows.
It lists each origin again after 20 times the duration of the last listing. That was unbounded at first: a load of 18 s on
an overloaded machine could have left the list stale for 6 minutes, so the pause is now at most one minute. The cost grows
with a customer's whole history; a change feed in the API would remove it.

Measured in headless Chromium against 60 domains and 240 nodes, on a shared 32-core machine, with a benchmark running:

| Reservations | Load average | Page opened to index complete | Four searches, typing to response |
| --- | --- | --- | --- |
| 76,403 | 200 to 427 | 18.3 s | 142 to 320 ms |
| 90,000 | about 100 | 4.8 s | 137 to 646 ms |

The console process had about 1 GiB resident in both runs, with the JVM's default heap limit. Its effect on the brokers'
p99 was not measured.

## The map

The directory has no coordinates. Stress majorization over hop counts is deterministic and puts transit carriers in the
middle; a second pass separates overlapping circles. Screenshots led to these changes:

- With 400 links, those under 25% are drawn thin and faint, so that the busy ones stand out.
- A selected path seemed to cross carriers that it only passed under, so unrelated carriers are dimmed.
- A calendar scaled to capacity showed 1% load as an empty chart, so the axis now halves until the load is visible.

## Buying once, and showing only what is known

The first console generated a new request ID after every answer and kept it only in the form. So a double click on a
dialog that stayed open, or a reload, bought a second feed. A quote bound nothing, and a value that was no longer
refreshed looked like a current one. `ConsoleAccuracyIT` drives each case in Chromium; all nine of its tests fail on 92ab653.

| Question | Chosen | Rejected, without being built |
| --- | --- | --- |
| Where an unanswered purchase lives | In `localStorage`, with its request ID and limits, until the user has seen the answer. After a reload the page only reads its outcome; Book repeats it. | In the console's process: lost on a restart. Resending on load: it would buy hours later, unasked. An ID hashed from the values: two cameras with equal values are two feeds. |
| Double clicks | After an answer no button that buys is enabled until the user acts again, and a second click on a submit button is ignored. | Disabling buttons for a second: a guess at the user's speed. |
| What a quote binds | Its path and `max_price_micros`, for the primary and the backup, and for 30 s its start. | The price alone: another primary path changes the backup's price. Without the start, hourly rates change the price of "now" every second. |
| The ID of an extension | The first unused `:xN`, found with GET. | Counting `extensions`: refused and released ones are not listed, but their IDs are used. |
| Utilization under maintenance | The peak inside each window, from the calendar route, in a separate, slower poll. | The link's peak over the window's capacity: 100% where the test's link has 95%. It is only the bound shown until the first result. |
| Money | Strings of digits, shown with up to six decimals. | Rounding to cents: a price could exceed the one shown. |

`<input type="number">` drops the keys that it rejects, so `0,5` became 5 before any script saw it. The fields are text now.

A screenshot showed a mistake in the first version of the stale marks: at start-up an origin whose leader had not yet
answered, but one of whose followers had, was shown as down.

## A whole match (3ee8877)

The console's process turns the form into the members of a group and quotes each. The page stores those members like any purchase, so a
repetition after a reload sends the same group.

| What a match's quote binds | Verdict |
| --- | --- |
| Paths and prices, as for one feed | Not built. Members are quoted alone and compete for links, and later replacements would inherit the path. |
| Nothing, but Book quotes again and stops if the total has risen | Built and dropped. The origin alternates between routes of equal length and different price, so the first trial stopped for no reason. |
| Each member's price | Chosen. A primary gets the lower limit of its pair, or it could take its backup's only cheap path. |

A test of the maintenance tile failed once in CI and looked like a timing problem. It counted full links, and another test had left one full.
The three browser classes pass when they run at once on two cores, with their clusters and browsers.

## On the origin's feeds (1fe1ce6, df81fb3)

The console had its own planner, which guessed from `replaces`, `extends` and `diverse_from` which reservations form a feed. Moving a
match turned a 2 Gbps backup to another studio into a copy of its primary, and a rerouted feed was listed as released. The console now
lists the origin's feeds and sends revisions with only the edited fields. Every purchase is one group for each origin, so one form and
one stored purchase replace the separate ones of a feed, an extension and a match. The three test classes named above became the
scenarios of `ConsoleIT`, with one cluster and one browser.

| Question | Chosen | Rejected, without being built |
| --- | --- | --- |
| A match with several origins | Quote again, send one origin at a time, stop at a refusal, and say so on the button. | Releasing the first part after a refusal: its setup fees are not refunded. Refusing such a match: it is a real case. |
| Which origins an action on a label needs | Those that the index knows to have the label. The page names the others that do not answer. | Asking all with a short timeout: each action would wait for a dead carrier. |
| Clicks lost to a poll | No update of a list while one of its buttons is pressed. | Patching rows in place: the pressed button would open another feed. |
| A transit carrier's rate | Admission decisions, with the origin's setups below them. | Setups alone are counted only at origins, and a sum over some carriers cannot count each once. |

What a quote binds needed two tries. With only a price limit for each member, the first match with a backup on the preset `medium` was
refused: the primary took another route within its limit, which left the backup 150.02 USD against a quoted 149.54. The test topology
has only two routes and could not show this. A protected primary now gets its quoted path. The origin stores that path and the
limit with the feed, so a free revision follows the purchase and restores the typed values. Afterwards 20 of 20 quoted purchases on `medium` were
confirmed: new feeds, added backups and changed destinations. A limit on a request that the origin does not store would remove that second step.

The index first dropped all but 200 changes of a burst and left them to the next listing. It now keeps them for later polls. Measured once
each in headless Chromium, on `medium` with 80,000 feeds and a shared 32-core machine at a load average of about 95:

| | Dropping | Keeping |
| --- | --- | --- |
| Page opened until the list is complete and says so | 7.2 s, and 69 s in a second run, where past events counted as a burst | 8.5 s |
| Outage of 1,143 feeds until the first announcement | 2.1 s | 1.8 s |
| Until all of them are listed as impaired | 49 s | 11.5 s |
| Repair until the announcement is gone | 65 s | 12.7 s |

Searches took 70 to 140 ms. With the three nodes of an unrelated origin killed, extending a match took 0.13 and 0.20 s. The console's
process had 1.0 to 1.7 GiB resident, with the JVM's default heap limit.

A browser test found that the second click of a double click on Extend landed on Release, which the result's notice had moved under the
pointer. A second click on another element is now ignored.
