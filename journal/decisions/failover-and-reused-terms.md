# Restarts, packet loss and reused terms

All changes are in `0cd9acf`. Real processes ran as in replica-polls.md, at 750 setups/s, two runs each. Other changes, to the store and the clients' retries among them, lie between
the columns, so the gains are not this commit's alone.

| Slowest request, ms | Before | After |
| --- | --- | --- |
| No fault | 134, 112 | 93 (one run) |
| The leaders of two transit domains killed | 241, 241 | 159, 141 |
| The same paused | 1,069, 1,072 | 634, 603 |
| All nodes of the hub killed and started at once | 3,090, 2,771 | 2,331, 2,171 |

The failure timeouts are unchanged. After a restart of all nodes, the JVMs took 2 s and the election 0.8 to 1.2 s. The former leader usually has the best log, so the others wait for
it, and the library makes it wait two election timeouts. It now skips them once it has heard every member. The hub's log was short in these runs; replaying a full checkpoint interval takes longer.

## Packet loss

At a low rate a leader sends too few messages to count four losses soon, so one loss now starts 400 ms of probes. The answers carry the follower's retransmissions, which makes
inbound loss visible. Seconds from the start of a 5% loss to the new leader:

| | Before | After |
| --- | --- | --- |
| Outbound, real processes at 40 setups/s | 4.79, 3.61, 2.90 (leader-health.md) | 2.02, 2.07, 2.40 |
| Inbound, real processes | Never | 1.52, 1.85, 3.91 |
| Outbound, simulated, three nodes; median and maximum of 40 seeds | 2.5, 3.5 | 1.6, 2.9 |
| Inbound, simulated, three nodes | Never | 1.8, 2.5 |

Followers measure both directions too. Otherwise two nodes with inbound loss would each find the other better. The price is that a second lossy node prevents the handover.

## Missed rollbacks

| Case | Was | Now |
| --- | --- | --- |
| The rolled-back nodes elect the same leader in the same term | Equal terms and offsets hid the different entries | A fetch carries the checksum of the follower's last batch |
| They elect another leader in that term | The library threw, and the returning node stopped | It keeps its data and is `recovering` |
| The leader has imported its store | It had no history of terms, and sent a snapshot | The history precedes every snapshot |

A reused term whose position the same leader has already deleted is still missed. Closing that needs an identity for each term in the history.

The changed timing exposed an older fault, in about one of 50 seeds of `LibraryLimitTest`. A follower installed an imported store while its log held an uncommitted entry of another term at
that offset, and then refused the truncation for ever. The installation now waits for the right entry, and 250 seeds pass.
