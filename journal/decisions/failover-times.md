# Where the time of a failover goes

## Problem

On separate machines, a leader that was cut from its neighbours delayed requests by 1.6 to 2.3 s, 5% packet loss took about 5 s to
cause a handover, and a lost machine cost 980 ms. `chaos leader-kill` seemed to have slowed from 0.3-0.8 s to 0.6-1.7 s.

## Method

Six virtual machines of 4 vCPUs, with a round trip of 2.3 to 4.8 ms, ran the `medium` preset: the seven transit domains on three machines, and the
other five on three more. The nodes were JVMs with the flags of `cluster up`. A seventh machine sent 600 setups/s with `bench`, and 50/s with the Java
client. **This is a fifth of the full federation, without added delay.** Before each fault, transfers spread the leaders over the machines, so most
successors had led before. The hosts drifted: the usual p50 was 27 to 40 ms in the first runs and 35 to 100 ms in the last.

```sh
bwbroker cluster init --dir fed --preset medium --hosts a1,a2,a3 --pin d08,d09,d10,d11,d12=b1,b2,b3
bwbroker bench --dir fed --scale 0.01 --separate-windows --preload 5000 --rate 600 --duration S --history FILE
```

Every request was confirmed. The histories were not audited. The last column is `d987194`; "before" is `f4813b8`, with one or two runs.

| Slowest request in ms | Goal | Before | After | Java client, after |
| --- | --- | --- | --- | --- |
| Three transit leaders killed | Usual + 250 | 156, 168 | 230, 178, 171 | 153, 109, 128 |
| Two of them and an origin's | Usual + 250 | 232 | 251, 239, 265 | 261, 240, 260 |
| The same paused | Usual + 700 | 604, for three transit leaders | 709, 709, 664 | 730, 709, 639 |
| The machine of three transit leaders lost | Usual + 700 | 631 | 659, 430, 438 | 649, 409, 421 |
| The machine of an origin's leader lost | Usual + 700 | 679 | 573, 485, 579 | 591, 477, 582 |
| A machine's leaders cut from their neighbours | 2,000 | 1,682, 1,344 | 1,241, 1,045, 1,392 | 1,212, 1,032, 1,071 |

| Seconds | Goal | Before | After |
| --- | --- | --- | --- |
| 5% loss on a machine, until the p99 of new requests is normal | 3 | 3.2, 0.7 | 2.6, 2.1, 1.6 |
| 20 IOPS, the same | 3 | 1.6 | 1.6, 2.1, 2.1 |
| All nodes of the hub restarted, until it serves | 3 | 2.2 | 2.9, 2.9, **3.1** |
| The same for an origin | 3 | 2.8 | **3.3, 3.3, 3.1** |
| From then until the holds are gone | 1 | Not comparable | 0.1 to 0.9 |

A restart was 1.3 s of JVM start before and 1.7 to 2.3 s in the last runs, which had slower hosts and 300,000 more reservations. Replay and
election took a further 0.6 to 1.1 s. We changed nothing there.

## Changes

**A lost machine is told from a busy process** (`fe4c570`). A shorter `fetchTimeoutMs` gains the same 200 ms, but 450 ms had already caused elections
under overload. The kernel of a starved process still acknowledges data, so a follower now probes after 200 ms of silence, and gives up 100 ms
later if no acknowledgement has come. In the simulation an isolated leader is replaced within 400 ms instead of 650. Seven runs of 18 nodes on 4
vCPUs, at 300 or 3,000 setups/s and with up to 16 busy loops, had no such timeout and no election during the load, at a p99 of up to 20 s. A paused
process still costs the whole timeout.

**A cut border shows at TCP's first retransmission timeout**, and followers dial the neighbour without a delay of 150 ms (`fe4c570`). Handovers began
1.2 to 1.6 s after a cut, and now 0.8 to 1.0 s. The two parts were not timed separately. The acceptance test on loopback still takes 1.3 s.

**A bad loss rate lasts until the window has no loss** (`fe4c570`). It used to need a loss on each of two connections. The window has few messages to
the lazy follower, so we expect that it often looked good, which restarted the 700 ms period; the next probes then came 5 s later, and now 1.5 s.
The simulation does not show that tail: its median is 1.5 to 1.9 s before and after. One run on loopback at 40 setups/s still took 4.7 s with inbound loss.

Probing for as long as the rate is bad **failed**: the median with inbound loss rose from 1.8 to 3.9 s in 60 seeds. Probes shorten the window to
200 ms, probably less than a lost report takes to arrive.

**A new session repeats probes, quotes and releases** (`d63cf6d`). They used to wait for the origin's timer, which is three times the slowest round trip,
and the failover itself is that round trip. Only `NewSessionTest` shows the gain.

**The generator's silence timeout doubles**, as the Java client's does (`824d21d`). In 14 alternating pairs of `chaos leader-kill` on a saturated
machine, the median of resent calls fell from about 2,500 to 800. The latencies varied too much to compare.

## The regression of `chaos leader-kill`

Its `slowest_ms` covers the whole scenario. With the `small` preset at 300 calls/s on 4 vCPUs that was 2.7 to 7.5 s, from the cold start and the restart
of the killed nodes, while the slowest request during the fault took 0.5 to 1.7 s, with a median of 0.6 s. `d987194` reports the two apart and adds
`--warm-up`. We did not run the older release with the new figures, so a smaller regression is not excluded.

One failover on such a machine, to nodes that had never led, from the JVM's logs of class loading and compilation:

| Since the kill, ms | Step |
| --- | --- |
| 50 | The follower starts its election; the killed process's sockets close late |
| 100 | It has won |
| 120 | It has applied the log, so a lazy follower's backlog is not the cost |
| 145 to 200 | It exchanges evidence on its standby connections |
| 240 to 320 | It dials a neighbour whose leader was killed too, since two followers have no standby connection. The witness wait ends. |

It compiled about 550 methods meanwhile. Our own server name, below, loaded the JDK's Unicode tables in that dial. `a27f254` moves that to the start, and adds a
change of leaders to the warm-up. The slowest request on seven machines went from 258, 268, 303, 354, 424, 508 and 811 ms to 244, 236, 307, 348, 303, 259
and 500, one run each. Standby connections between all followers would remove the dial, but nearly double the handshakes of a start. We did not try them.

## Certificates at the start

A new node learns its neighbours' CAs from its domain's first entry. Until then it rejected their handshakes, with a warning, and they repeated
them each second: 34 warnings in one start of 36 nodes.

| Option | Why not |
| --- | --- |
| Trust the bootstrap file meanwhile | Every follower would parse it, and it may name a retired CA |
| Close quietly | The neighbour then repeats the handshake every 400 ms instead of every second |
| Accept any certificate and check it later | The trust manager would no longer reject by default |

A neighbour now marks its handshake with a TLS server name, and the node suspends it until it has a directory (`594463b`). Later starts had no
such warning. We did not time the start.

## Missed

- **Calls to the faulty node itself.** With `--any-node`, a cut node forwards normally after the handover. With 5% loss the p99 stayed at up to 0.4 s,
  and with 20 IOPS at 1.7 to 2.8 s, one run each. A follower syncs on its state thread, which also forwards. Clients that follow `Broker-Leader` leave such a node.
- **The flags of `bwbroker node`**, with five to seven nodes on each machine: killed 521, 289 and 318 ms; paused 1,461, 1,588 and 940 ms. Probably the
  compiler's stalls stretch the timeouts. With 18 such nodes on 4 vCPUs, `chaos --node-flags` had a p99 of 17 to 26 s, and 2 of 18 runs failed
  with three `timeout` refusals each. These flags need cores of their own.
- **p50 within 1.25 times the floor.** The floor was 2 x 3.47 x 2.78 + 2 x 3.19 + 2.5 = 28.2 ms, and 27.6 ms for the third run. The p50 was 43.7, 34.6 and 62.2 ms:
  1.55, 1.23 and 2.25 times that. Four entries in flight without pacing gave 44.0 and 37.5 ms, and with every follower eager 38.8 ms. The hosts' drift
  exceeds any gain, so the defaults stay.

## Distant members

The acknowledgement timeout was a fixed 100 ms, but a probe's acknowledgement takes a round trip plus Linux's delay of 40 ms. So with distant members, a leader that paused briefly counted as a lost machine.
Since `01d743f` the timeout is at least twice TCP's smoothed round-trip time. Adding that time instead would have slowed nearby failovers, because it includes the delayed acknowledgements of held fetches.
The simulation covers round trips of 50 to 140 ms, and two of its four cases held elections with the fixed timeout. It was not run on real sockets, because the test machine's kernel lacks `netem`.
