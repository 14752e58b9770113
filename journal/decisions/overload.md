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
