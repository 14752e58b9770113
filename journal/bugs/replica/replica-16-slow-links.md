# replica-16: links of 500 kbit/s cause repeated elections

**Found by** `SlowLinkTest`: 26 elections in 15 s with entries of 200 kB.

**Causes.** There were three, and the simulation showed only the first.

1. A follower sent `TransferProgress` only if it had sent nothing for 100 ms. A TLS record took 262 ms, and the follower probed its silent leader after 202 ms. So each probe suppressed the next report, and the leader resigned.
2. The transport reported only whole TLS records. Below about 400 kbit/s, a heartbeat interval and one record exceed the fetch timeout.
3. Linux's shaper `htb` passes up to 64 KiB at once, and is then silent for a second. With the first two fixed, real nodes still had 3 and 4 elections in 25 s.

**Fix.** The reports have their own interval, each TCP segment counts as progress, and a gap within a message stretches the timeouts. See [uplink-measurement.md](../../decisions/uplink-measurement.md#links-that-deliver-in-bursts).

**Test.** `SlowLinkTest`, and `TlsSocketTest.reportsPartOfRecordAsEmptyData`.
