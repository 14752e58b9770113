# Outside test of the routes and the gateway

A model that wrote none of the code tested cf57fd2a from the manual, on JVM nodes. It measured no speed.

## Routes

| Test | Result |
| --- | --- |
| 500 requests, 236 quotes and 358 backups or pairs on one random network of 9 domains and 21 links, against an enumeration of all paths | No false refusal and no worse route. 21 single legs with `max_delay_difference_us` used a link without a delay, which the manual had ruled out. |
| 838 random changes of feeds there, then 64 outages of links or risk groups with 73 reroutes | All obeyed the feed's options. Each revision's quote had its outcome and cost. |
| Five feeds with options, a restore from an earlier backup, then outages | The options returned, and the reroutes obeyed them. |
| 42 pairs of a heading and a cell; 71 variants of a schedule | No variant was misread. A delay such as `3.05E+01` is rejected with its cause. |
| The commands, the Java client and the console; limits at their boundary; invalid values | Refusals named the limit and the best value. |

## Gateway

Four domains and two gateways: every customer call, tokens, invalid input, paging, a paused and a dead origin, lost files, and receivers that stall, redirect or are down.
Under two kills of the gateway and one of a leader, all 294 events arrived in each origin's order with a valid signature, and each of 36 retried requests was booked once.
The statement's total equalled that of the command. The signatures were checked with a separate implementation, not a library.

## Findings

| Finding | Outcome |
| --- | --- |
| After one request with a tight delay limit, plain requests kept the most expensive route. | [Fixed](../decisions/route-prices.md#what-failed) |
| After an extension, an empty revision no longer separated legs in a shared risk group. | [Fixed](../decisions/route-options.md#a-risk-group-that-is-declared-later) |
| On a second network, 1 of 424 changes was a false refusal: a new destination for a feed with a backup. The primary avoided the backup's old route, found no pair without it, and took a route that left no backup. | Fixed: it spares only a route that the backup can keep. |
| A query of 20 KB made the gateway mark every origin as down for 2 to 4 s, because no node answered it. | Fixed: 414 |
| The gateway dropped `;b` from `/v1/reservations/a;b`, and acted on `a`. | Fixed: 400 |
| The Java client read a gateway's event cursor as 0, and repeated the first page forever. | It now throws. |
| `Max one-way delay`, `Max RTT`, `Max differential delay` and `Carriers to avoid` became labels. | The last is a column, and the others are errors. |
| The OpenAPI document denied that `release` takes preconditions. | Corrected |
| An ID with another origin's source is booked again if the gateway has not learned it: at a second gateway right after the first answer (15 of 15), or after a restart beside a dead origin. A group ID with other members is too. | In the manual. Detecting it needs a call to every origin for each purchase. |
