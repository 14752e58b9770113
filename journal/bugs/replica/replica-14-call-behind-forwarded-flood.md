# replica-14: a call to a follower waits behind another caller's flood

**Found by** CI. `chaos kill-all` failed with "holds remained 10058 ms after every node was reachable". Three earlier runs had 312 to 2,323 ms.

**First guess, which was wrong:** the wait for neighbours after a full restart had delayed the holds. The logs show that the holds from before the kill were settled about 7 s after the last node had
started, and that no later hold stalled. With timings added to a patched scenario, nearly all of `holds_gone_ms` was the latency of the first `GET /v1/domain/holds` at an origin: 6.7 and 6.8 s in two runs,
while no listed hold was older than 0.6 s.

**Cause.** After the restart, the load's client repeats about 19,000 calls, many of them at followers. The operator's client left the busy leader after its silence timeout, and asked a follower.
`Forwarder` had one connection for all callers. The leader reads a connection in order, so the listing waited behind the customer's backlog. The same happened to another customer's request, which breaks X19.
`adc90eb` has the same single connection.

**Options.**

- Time the holds by their age instead of by the end of a listing. That would have hidden the delay of the operator's call, so the check is unchanged.
- A connection for each token or customer. Their number has no bound, and the leader accepts 4,096.
- A pool, which was chosen. A caller keeps its connection while that has unanswered calls, and an idle one goes to the next caller. Beyond 32 concurrent callers they share the least busy connections.
  The leader already lets its connections take turns, so no protocol changes. The count of unread poll answers moved from the connection to the `Forwarder`, so that a caller has one such budget.

**Measured,** on 10 to 14 cores of a busy machine, with the patched scenario. Before, at a load average of about 80: 4,137, 6,908 and 7,082 ms. After, at about 110: 1,831, 2,406 and 3,691 ms.

**Limit of the check.** The scenario's 10 s begin when every node has answered a status call, which a flooded node does late. In the failed run that was about 8 s after the last start.

**Twins.** The neighbours' signals and Raft have their own connections. The queue between the I/O thread and the state thread holds at most 1,024 requests.

**Two regressions,** which a model tester of this fix found, are fixed too:

- After a firewall had dropped N idle connections in silence, N calls in a row got 503, after 13 s each. The failure of an established connection now closes the idle ones.
- At the leader's limit of connections, a follower answered 503 beside a working connection. The callers of a connection that could not be established now share the least busy one.

**Test.** `ForwardingTest`. Each case failed before its fix, except the one that checks that an idle connection is used again.
