# Traces of setups

A model that tried 4c695a28 paused a transit carrier for 1.2 s. The answer had no timing, no log named the request, and decisions have whole seconds and need each carrier's
token. The options below were compared by reading the code; only the chosen ones were built.

## Who keeps the times

| Option | Verdict |
| --- | --- |
| Each vote carries its domain's times | Bytes and codec work in every setup, for the rare one that somebody looks at. |
| Each leader keeps a map from attempt to times | An allocation, a hash insert and an eviction for each attempt, and objects that the collector copies. |
| Each leader appends to a ring, and a trace asks along the path | Chosen. `SentSignals` has 65,536 elements of 20 bytes, and the origin's `RecentSetups` 32,768 small objects. A trace scans them. |

A domain answers a query at once and passes it on, so it keeps no state for it, and a silent domain hides only those behind it. It answers only about an attempt that came from
the asking neighbour, and only with the types and ages of that attempt's signals.

## Whose time it was

My first plan was the usual one: each domain reports how long it took from receipt to answer. A paused process cannot measure that, because the signal waits in its socket.
The pause then appears on a border, between two domains. If the transit domain was paused while the last one's vote arrived, a rule that blames the downstream side is wrong.

So only departures are recorded. They form one chain, and the time between two belongs to the sender of the second. A hop thus includes the way to it, and the hops add up
to the attempt. This needs one clock. Wall clocks of carriers may differ by a minute, so the origin takes the middle of the query's round trip as the time of an answer.
It shifts that estimate if a signal would precede its cause, and no time can leave the interval that the upstream neighbour has seen.

One error remains: a domain that stalls after it has handed a signal to its network thread charges that time to the receiver.

## Results

With three single-node domains at a load average of over 100, a transit carrier was stopped for somewhat over 1.2 s. The trace gave `a 2, t 1236, z 77` ms.
`SetupTraceTest` delays each of the eight signals of a setup in turn.

A setup sends and logs the same bytes as before, and allocates 0.2 to 0.3 KB more at its origin. `SignalPathBenchmark 10 20000 0` ran eight times with and without the rings, alternately, at load
averages of 50 to 110. The five leaders took 42 to 80 µs without and 44 to 82 µs with them, which is mostly noise. The followers' code is unchanged, so the ratio of leaders to followers
is steadier: 3.25 to 3.33 without, and 3.35 to 3.42 with. The rings thus add about 3.5%, or 1.5 µs in five domains, to the state machines alone. No kickoff was compared.
