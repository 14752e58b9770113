# Independent check of the promises

## Problem

`bwbroker audit`, the simulation and the fault scenarios were written alongside the product and use its client and its
types. A misreading of the interface that they share cannot fail any of them. A model that wrote none of the product wrote
`acceptance/` from the brief, the interface and the docs. It had also read the origin's request handling and the billing code.

## Method

| Option | Verdict |
| --- | --- |
| Feed a history to `bwbroker audit` | Rejected: it compares charges with the prices that the origin reported, and shares the client's types. |
| Check only the final listings | Rejected: an overbooking that a release later hides, or a 201 before the last commit, leaves no trace. |
| Record every call, and sample the listings during the faults (chosen) | Needs an argument for each check, since no two listings are one snapshot. |

- **Capacity.** A reservation is certainly allocated from its first confirmation until its first DELETE is sent, which gives a
  lower bound on the load at each confirmation. A sample reads allocations, holds and allocations again; what is in both
  allocation listings existed together with the holds.
- **Durability.** Each sample reads `charges?after=SEQ`. One that starts after a 201 must have reached that charge, and the
  concatenated samples must be a prefix of the final ledger.
- **Holds.** The 10 s start when every domain has answered a linearizable read after the last fault. No PUT or DELETE is
  started after that until the check is done. Holds of earlier faults in the same test are checked only then.
- **Charges** are recomputed from the topology's tariffs, and credits from `released_at`.
- **False refusals.** The upper bound on the committed load during the call must leave no room.

Seventeen falsified records show that the checks can fail. So does a real one: with all nodes of a domain rolled back,
`audit` and `reconcile` exit 1 and name the reservation.

## Defects found

| Defect | Found by | Fix |
| --- | --- | --- |
| A release added `credit_micros` to each hop, although `hops` must never change. | Every fault test that reached its check, with 31 to 84 violations each. The audit and the simulation both left that field out of their comparison. | The refunds moved to `credit_micros_by_domain`. |
| The PID file was truncated and then written, so a poll could read it empty. | The first run of `test_all_nodes_killed` | Write and rename. |
| `book FILE --dir DIR` exited with 2 if the federation had several customers. | `test_book_is_idempotent` | The default is the first customer, with a note on stderr. Requiring `--customer` is safer against a wrong payer, but the interface has no such flag, and only a simulated federation's file has several customers' tokens. |

No test found an overbooked link, a lost confirmation, a late hold or a wrong charge.

## Wrong guesses

- Three paused nodes stopped by themselves, in the second in which the calling shell exited. They were in its process group,
  so the likely cause is SIGHUP to an orphaned group. Nodes now start in their own session, and it has not recurred.
- 125 parallel HTTP/2 requests used 26 connections. curl puts at most 100 streams on one; with 100 it uses one throughout.
- Only 100 of 250 HTTP/2 requests toward a paused domain were recorded. The rest had got 429, which the interface allows:
  an origin sheds once 16 requests have had no answer for 1 s. The test now requires every *cancelled* request to finish.
- A status call failed after a restart, because the test client reused a connection to the killed process.

## Results

One full run took 453 s on 32 shared cores with a load average of 25 to 60: 90 passed. Its fault tests, on 22 nodes:

| Test | Requests | Calls | Calls without a response | `capacity` | `unreachable` or `timeout` |
| --- | --- | --- | --- | --- | --- |
| All nodes killed, twice | 1,031 | 5,853 | 4,204 | 451 | 0 |
| Data loss while the only other copy is down | 1,126 | 4,031 | 1,095 | 425 | 66 |
| Domains paused and then killed | 334 | 1,556 | 831 | 94 | 52 |
| Partitions | 679 | 2,390 | 603 | 262 | 32 |
| Leaders stopped and paused | 511 | 2,051 | 823 | 215 | 0 |
| Leaders wiped and rolled back | 507 | 1,861 | 536 | 194 | 0 |

The load is light, under 100 new requests per second, and SIGKILL keeps the page cache, so these runs say nothing about
overload or power loss. The limits for dishonest neighbours and clocks in `docs/guarantees.md` come from reading the code.
