# replica-1: a follower on a slow connection never caught up

**Found by** a model tester of storage and replication. At 5 Mbit/s, or a round trip of 200 ms, a follower that was 1 MiB behind reconnected for ever, and the next failure stopped the domain.

**Cause.** Four timers counted only whole messages: the connection's silence, the follower's fetch timeout, the library's request timeout, and the leader's check of its majority.

**Options.** Smaller fetches would not help with one large entry, and longer timeouts would slow every failover.

**Fix.** The transport reports parts of a message. They restart the first two timers and those of a store transfer. A fetch that the library repeats meanwhile is not sent, and the first response answers it. The follower sends `TransferProgress`, which keeps the leader from resigning and acknowledges nothing.

**Cost.** Up to ten small messages a second during a long transfer. Earlier releases take them for heartbeats. A leader whose uplink is slow but still delivers is no longer replaced: a model reviewer measured 17 to 29 s at 2 Mbit/s, against 2 s before.

**Test.** `SlowLinkTest`, for which the simulated network has a bandwidth.
