# Peer connections: standby connections to neighbours

## Problem

A new leader can serve nothing until it has sessions with its neighbours' leaders. The goal was 25 neighbours within
150 ms, in a JVM that was a follower until then, without making start-up or idling expensive for 240 processes.

## Method

A throwaway harness ran `PeerNetwork` alone, without Raft or a broker. The four nodes of one hub domain were separate cold
JVMs (SerialGC, C1 only, 2 active processors, no class-data cache). Its 25 neighbours of 4 nodes shared one more JVM. The
machine was a 32-core AMD EPYC with a load average of 42 to 77 from other work. The script ran once, and every sample is
listed. CPU figures are for the whole process, JIT compiler included.

## Options

| Option | From leadership to 25 sessions | CPU in that time |
| --- | --- | --- |
| Dial all 100 nodes on election (measured with a newly started node) | 403, 515 ms | 892, 1,039 ms |
| **Each leader keeps a connection to every node of each neighbour** | 9, 20, 32 ms | 15, 33, 21 ms |

Two more were not built. Following hints needs two handshakes in series whenever the hint is outdated. A full mesh needs
16 connections per pair of four-node domains instead of 7, and helps only when both domains fail over together.

The standby connections cost a hub follower 437 ms of CPU and 4.3 MiB for 25 accepted connections, and a new hub leader
1,030 ms for the other 75. The leader spreads those over 0.5 to 4 s after each session begins. They carry no heartbeats:
an idle follower used 0.5 ms of CPU per second and has no timer, and an idle leader with 25 sessions used 8.3 ms.

A node that is elected within about 2 s of its own start may have no standby connections yet, and gets the first row.

## Where a cold handshake's CPU goes

The first guess was 2 to 3 ms per certificate. Cumulative CPU in ms to parse and verify distinct certificates, two runs:

| Verifier | 1 certificate | 26 | 101 |
| --- | --- | --- | --- |
| **JDK, C1 only** | 170, 160 | 330, 340 | 650, 770 |
| JDK, with C2 | 220, 230 | 420, 410 | 820, 760 |
| Bouncy Castle, C1 only | 640, 570 | 750, 680 | 980, 910 |

So a certificate costs about 5 ms of a handshake's 14 ms. Bouncy Castle needs 3 ms, but loading it costs more than it
would ever save. The JDK verifier stays, each certificate is verified once per process, and the check runs on the worker
so that 100 handshakes do not stall Raft. The gain of the cache was not measured by itself.

Other start-up CPU per node: the configuration file 60 to 90 ms, key and certificate 170 to 240 ms (it includes the first
ECDSA operation), the first TLS context 210 to 290 ms (it loads BoringSSL), and two further contexts 10 to 20 ms.

## Partitions

TCP's retransmission backoff can delay recovery by as long as the partition lasted, so a silent connection is closed and
dialled again. A lost SYN is repeated only after 1 s, so attempts overlap instead of using a connect timeout that a long
path could not meet. Packets of the hub leader were dropped with nftables; times are to the last of 25 sessions:

| Cut | Hub has detected it | Sessions back after the heal | Member connection back |
| --- | --- | --- | --- |
| Both directions, 3 s | 1,459 ms | 156 ms | 150 ms |
| Both directions, 4.3 s | 1,397 ms | 291 ms | 184 ms |
| Both directions, 8.1 s | 1,410 ms | 63 ms | 22 ms |
| Outgoing only, 3 s | 1,784 ms | 153 ms | 47 ms |
| Outgoing only, 5.2 s | 2,035 ms | 308 ms | 101 ms |

Detection misses the 1.2 s that was aimed at. After a one-way cut the hub still receives until the other side's TCP stalls
on the missing acknowledgements. Three intervals instead of four would leave a margin of only 300 ms after a burst, when
the next heartbeat can be 600 ms away, and a false alarm under overload refuses more requests than a late alarm delays.
The heartbeat interval and this rule were changed later; see `peer-io-path.md`.

With 103 peers down, the leader's redialling used 36 ms of CPU per second. A follower with one member down used 17 ms per
second over the first 4 s, while that code was still cold.

## Choices made without measurement

- A session is confirmed by both ends. With a one-sided rule, a deposed leader would report a session that its neighbour
  ignores, and would not learn when the neighbour later accepts it.
- A connection carries at most one session. Ending a session costs a handshake later, off the critical path, and no frame
  needs a session number.
