# Authenticated metrics

A model that tried 4c695a28 as a carrier found eight alerts, no dashboard, and no metric for link load, outages or impaired feeds. `/metrics` needs no token, so it cannot
have them. The options below were compared by reading the code; only the chosen ones were built.

## The call

| Option | Verdict |
| --- | --- |
| `/metrics` shows more to a token | An expired token would silently remove series, and anonymous callers share one response on the edge loop. |
| A second job with only the private metrics | Two scrape configurations, and every query would join two jobs. |
| `/v1/domain/metrics` with all metrics | Chosen. One job, and a bad token shows as `up == 0`. |

Every other call with a token runs on the leader. This one describes the called node, and matters most when there is no leader, so the node checks the token against its own
state. A node that is cut off therefore accepts a revoked token until it catches up. A node that has lost its disk knows no token, and its alert would have become "down" in
place of "recovering". So it asks the leader about an unknown token, with a cheap operator call that the previous release has too.

## Counting impaired feeds

A feed's health depends on the time and on all its reservations, and no table in memory has it.

| Option | Verdict |
| --- | --- |
| Counters in the replicated state | Applying a record reads nothing from the store, so it lacks the old health. Old data would need a migration. |
| Scan the watches of the rerouter | My first plan. A gap at a feed's end, as after the termination of an extension, has no watch, because nothing is due. |
| Scan the feeds' rows on a worker | Chosen. Only a feed that has changed has a row, and only the reservations of a suspect one are read. |

The scan grows with history. `ThrottledScan` therefore idles nine times as long as the last scan took, and a scrape that has waited 2 s takes the previous count.
The state thread only opens a snapshot, and makes four calendar queries for each link.

## Histograms

A node exports one, `setup_duration_seconds`. `ApiCountersTest` checks the 10% of each bucket. The load generator's HdrHistograms have two or three significant digits.

## Tests

`acceptance/test_metrics.py` runs Debian's Prometheus with the manual's configuration, and compares every panel and the pending alerts with a known load. The timers of the alerts
are tested by `promtool`. No test loads the dashboard into Grafana.
