# replica-11: a leader with a slow uplink keeps leading

**Found by** a model reviewer of the fix of [replica-1](replica-1-slow-transfers.md), which has caused it.

**Cause.** Each part of a message restarts the followers' fetch timeout, and nothing considers throughput.

**The test's rate.** At 2 Mbit/s the reviewer measured 17 to 29 s until a takeover. On another machine it came after 1.3 to 2.8 s, so that rate is at the edge of the followers' timeout.
At 4 Mbit/s the leader stayed in three of four runs. At 5 Mbit/s it stayed in all three, with a median setup of 1.4 to 1.7 s, against 0.02 s after a takeover.
The script therefore uses 5 Mbit/s, and bounds the median as well as the maximum.

**Test.** `SlowLinkTest`.

**Fix.** First a variant of the last design below ([throttled-leader.md](../../decisions/throttled-leader.md)). It missed busy machines, two running nodes and distant followers,
so [uplink-measurement.md](../../decisions/uplink-measurement.md) replaced it.

**Designs that were considered.**

| Design | Objection |
| --- | --- |
| Followers stop extending their timeout after some time | That is replica-1 again if the follower's own link is the slow one. |
| The leader hands over when all followers report long transfers | If every link is slow, each new leader does the same, against R5. |
| The leader compares round-trip times | A leader that is only distant would be replaced, against R5. |
| A follower times a padded probe to the other followers | On a shared slow link the probe delays that follower's next fetch, which risks replica-1. A small probe passes any shaper that allows bursts, and slow start makes a distant leader look throttled. |
