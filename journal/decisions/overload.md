# Overload: retransmission, shedding and the deadline

## Problem

The first version repeated every unanswered signal after 300 ms, had each holder inquire every 400 ms, and shed requests only above
512 undecided ones per origin. On a quarter of the federation (8 cores), at 4,000 setups/s, goodput fell from 1,500/s to 1,128/s and
59% of the requests were refused. Once latency passed 300 ms every signal was sent several times, and 35 origins together admitted far
more than could finish within 4 s.

## Options

| Option | Verdict |
| --- | --- |
| A small fixed limit per origin | Not built. It sheds a race of 400 requests, a schedule, and the backlog of any failover, none of which is an overload. |
| Shed when the *mean* latency is high | Not built. One unreachable destination, or signal loss, raises the mean while the broker is idle. |
| **Use the *minimum* latency of the last 250 to 500 ms** | Only a standing queue slows every request. It sets the retransmission interval and the shedding. |

With it, the same machines at 6,000 setups/s refused nothing in three runs, and answered the excess with 429. Goodput was 1,363 to
2,554/s, depending on the host. They still held one to six elections; replication-cost.md deals with those.

A cold full federation on a half-occupied machine still refused 8% with `timeout`: what the origins take in the first second, before any
answer shows the queue, was more than four seconds of work. Such a refusal throws away work that is nearly done and is final for its
ID. So the deadline grows to 12 s while a queue stands. At first a request that had met an unreachable domain kept the 4 s. Killing three busy leaders of a cold
federation then refused 38 of 50,540 calls: they had been rerouted and were merely queued, or waited behind one slow domain while the
origin's other paths were fast. Now any answer that took a second extends the deadline too. With a domain down and no queue, it stays 4 s.

## One overloaded hub

The minimum was the wrong signal when only the hub was overloaded. In one run (three leaders killed, a machine shared with other tests)
the federation never recovered in 90 s: the paths around the hub kept the minimum low, so every origin kept 512 requests and repeated each
every 300 ms, and clients that retried their 429s refilled the queue at once. At least 46,000 requests timed out. Retransmission now also
backs off with the age of each exchange, a single very late answer counts as a sign of overload, and the limit stays on until nothing has
been shed for 2 s. That was not enough: a test with one slow neighbour still spent 70% of its capacity on repeated signals, and the full
federation collapsed again. The interval is now three times the *slowest* recent exchange, and that test reaches 99%. `Retry-After` also grows from 1 to 5 s
with the rate of shedding, because answering the retries alone came to take most of the CPU.

Two more collapses happened on that machine, one while its host took 27% of the CPU time. Then 3,000 calls/s are simply above its capacity,
so the full-scale test now checks beforehand that at most 5% is stolen. After these changes it passed both of two runs, with about 1% stolen.

The longer intervals had a cost under signal loss: in `charge-drift`, holds took 5.7 s to clear instead of 1.3 s. So inquiries stay at most
800 ms apart unless a queue stands.

A rerouted request once stopped counting toward the overload for good; it now counts again from its next `HOLD`. The limit still lapses after 2 s,
although `Retry-After` can be 5 s. A longer memory would throttle a kickoff that follows a bulk load, which we judged worse.

## A wrong step

Raising the interval of the periodic check from 50 to 100 ms, to save wake-ups, made some calls end after 6,069 ms. The simulation
requires 6 s and failed on 65 seeds. The last timeout was shortened by 100 ms.

## Gain

At 12,000 setups/s on the full federation, alternating runs, before and after the lasting limit and the back-off by age: 181 to 6,925
timeouts became none, and goodput rose from 3,630 to 5,382/s to 5,063 to 6,394/s. The last two changes, the slowest exchange and
`Retry-After`, came after that benchmark.

## A backlog in the socket

The mix of all calls at twice the capacity had a goodput of 81% and 50% on the full federation. We suspected that each repetition of a shed revision was planned again, and then
that `Retry-After` left the nodes idle. A run on 6 domains (JVM nodes on 4 shared cores, 2,400 calls/s for 30 s) showed neither: **no call was shed at all**, and the generator resent 128,661 of 71,730 calls.
After the burst, answers came in waves of 3,000, with up to 8 s without one.

The origin's own state thread was the bottleneck. It read a call only when it had time to run it, so its windows never filled, and 16,000 calls waited in the socket for about 16 s.
The client repeats a call after 8 s. The origin then spent whole seconds on duplicates.

| Option | Verdict |
| --- | --- |
| A longer timeout in the generator | Not built. The Java client has the same one, and a release would still lose its time in the socket. |
| Shed all input once the socket has not been empty for 2 s | Not built. It empties the queue, and the node then idles until the repetitions return. |
| Read ciphertext ahead, with the time of its arrival | Not built. It cannot tell a release from a setup. |
| **A time slice for reading calls, and another for running them** | The backlog stands in the dispatcher, where it has a time, a caller and a limit. A call other than a release is shed after 2 s there. |

Calls run at once until they have used a slice. At first that also started the next slice, so with I/O threads the queue would never have formed.

With shedding in effect, the plans do matter, so a call that is sure to buy something now queues before its plan (`PurchaseEstimate`). It keeps that permit through the quotes that select its variant.
Before, a new backup waited for the window of quotes, which admits one call of a customer while setups wait, and then again for that of setups. A revision that may only release is still planned first, because it must not be shed.

| One run each, load average 40 to 66 on 32 cores | Before | With both changes |
| --- | --- | --- |
| Closed loop, calls/s | 1,069 and 1,103 | 1,067 |
| Goodput at 2,400 calls/s | 723/s | 914/s |
| Processor time of a call | 3.7 ms | 2.9 ms |
| 429; resent | 0; 128,661 | 155,031; 27,446 |
| Slowest release | 68 s | 4.3 s |

The two changes were not measured singly. A probe in that run gave the cause of all 107 answers with 503, its closed loops included: the call had reached its 5 s, and a replication round (45) or its deposit (62) took more than the further 0.9 s.

`scripts/bench-overload` took its capacity from one closed loop of 8 s, with the same mix as the burst. One build gave 5,910 and 7,980 calls/s. A low figure both lowers the load and raises the percentage, so the best of four loops now counts.

**Ten times the capacity still misses 80%.** One run of `bench-overload 10 30 all medium`, on 4 cores that a load average of 50 to 90 shared, had 76% of 768 calls/s, with no refusal, error or election, and a clean audit.
Its 230,227 calls got 1.6 million 429s and 65,587 503s, whose cause was not probed, and were resent 1.7 million times. Releases are not shed by age, yet took a median of 14 s. So on such starved nodes even reading and shedding
200,000 calls that return every 10 s probably leaves a backlog in the socket. A longer `Retry-After` is the next thing to try.

**So does twice the capacity on those cores.** One run of `bench-overload 2 30 all medium` had 67% of 1,225 calls/s, and was otherwise clean. Its closed loops ranged from 1,067 to 1,225 calls/s, and it had 196,896 resends.
The second customer resent 98 of 317 calls although none took over 2.2 s. That points to the clients' silence timeout of 300 ms, after which they repeat every open call, and not to their response timeout.

At `20c7787c`, one run of `bench-overload 10 30 all medium` on 3 cores had **55%** of 894 calls/s. All 268,097 calls were answered, the last after 545 s, without a refusal or an election. They were resent 2.9 million times.
Other work shared the machine. An earlier run at `cf57fd2a` had ended by its timeout with one open call, which fits this tail, but that was not traced.
