# A paused follower acknowledged one more entry

**How it showed.** `test_no_confirmation_without_a_majority` got no answer in 90 s, once, on two busy cores. It pauses the only follower of a domain and expects a refusal.

**Wrong guess.** That the markers took the leaderless domain for slow. The ledgers showed otherwise: the domain had voted 18 ms after the request, and then never made its commit durable, so the request was rightly pending.

**Cause, inferred from those times.** `kill(SIGSTOP)` returns at once, and the process stops only when the thread that takes the signal is scheduled. The follower's other threads acknowledged the hold meanwhile.

**Fix.** `signal_nodes` waits until every thread is stopped. The test is unchanged.
