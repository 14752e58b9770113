# The time of a release that cannot be recorded yet

## Problem

A release is recorded at once, and so keeps its time while its signal waits. But behind an undecided change of its feed it is not yet known which reservation to release.
On a slow path that change can take minutes. The call got 503 every 5 s, and the refund counted from the repetition that succeeded. A release that the limit on unanswered calls shed lost its time too.

## Options

| Option | Verdict |
| --- | --- |
| Refuse the change | Not built. Load would then cause a refusal. |
| Carry the release out after its call has timed out | Not built. Behind a dead carrier it could end a feed days after a 503, when the customer has long decided otherwise. |
| Store the call in a row | Not built. Every recovery would have to handle it, and something must delete it. |
| The leader remembers the time of a call that timed out, for 30 s | Built first. It lost the time in a failover, and knew nothing of a shed call. |
| A signed time in the 429, which the client returns | Not built. Every client would have to change. |
| Carry out a shed release, and answer at once | Not built. The limit on calls would then bound no work. |
| **Log the call, and keep it in the memory of each replica for 30 s** | A repetition inherits and renews it. Nothing happens without one. It changes no row, so no recovery sees it. |

The time is no earlier than the arrival of the reservation that it releases, and at most 10 minutes old, which the other domains accept.
The pages of a large feed's release now have that one time too.

A call is logged when it begins to wait, when it times out, and when the leader sheds it. A caller's releases may take seven eighths of the free calls, where its setups get three quarters.
A release that waits for the state thread is not shed, and passes on the whole seconds that it has waited.

## Groups keep their time

The credit for a replaced reservation counts from the arrival of its replacement, and a group took a new arrival time with each negotiation. That lost the time in two ways.

- A release that buys a remainder is a group, and dated from the end of the change that it had waited for. It is now planned at the time of its call.
- With the call logged, the test of a failover still failed. The *other* change had taken a new time, and a release cannot precede its purchase.

So a group that changes a feed keeps its recorded time for the 4 minutes in which the other domains accept it. That time follows all earlier changes of its feeds, because recoveries order them by it,
and is not kept across a loss of data. Racing groups must differ in age, so `Sequences` keeps a bit for each recent millisecond that a group has taken. A hold of the previous leader with the same age is harmless: siblings are told by their sequence numbers.

`AdmissionTest` covers each case, and `Http2Test.shedReleaseKeepsItsTime` the node's part.

## Limits

*A call that no surviving replica has seen cannot keep its time.* Take two runs. In one the customer calls at t1, that call reaches no replica that the next leader hears from, and the customer repeats it at t2.
In the other it first calls at t2. The leader receives the same messages in both, so it gives the same refund. If that is the refund of t1, every customer can date every release back. A time that the client states has the same flaw.
This covers a call that waits in a socket or a client, and a leader that fails before it has replicated the record.

*A finite node cannot keep every time.* It can be sent more distinct releases than it has memory, faster than it records them. The bound is 65,536 logged calls, of which one customer gets three quarters.

These are choices, not proofs:

- A follower that sheds a call does not tell the leader, which would move the overload there. Its answer names the leader.
- A replica that restarts forgets the calls, unless it replays their entries.
- A group keeps its time for 4 minutes, and a single replacement for 1 minute after a failover. A later one takes the present, and so does a release behind it.

**The cost.** A customer that gets its own release shed, with 14,000 unanswered calls, can decide for up to 10 minutes whether to repeat it. A pending change of the feed already gave it that choice.

## Two random seeds

These changes shifted the random histories, and 2 of 24,160 seeds then failed. Neither involves a release that waits.

- **Seed 14996.** A replacement had taken over running extra time, and then the clocks stepped back by an hour. The second before the takeover looked undelivered again, so the next replacement counted its duration from there. `NamedPart` now takes that time for delivered.
- **Seed 1159.** The check was wrong. A `RELEASE` and five markers were lost, so a replacement got 201 after 4 s of silence, as documented. The check counted the silence only from the first `COMMIT`, which had been lost too. It now also counts from the first `RELEASE`.
