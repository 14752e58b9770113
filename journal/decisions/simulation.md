# Checking the protocol: simulation, mutations and model

## Problem

Faults on real processes reach a given interleaving rarely and never twice. The harness and the checker were written
apart from the broker, and share none of its arithmetic.

## Choices

- **The checker reads store writes, not log records.** The first replica to apply an entry defines "committed". Writes
  come in record order, so a capacity refusal is compared with exactly the state that the leader decided on.
- **Two back ends.** The abstract one ran 16,000 seeds in 14 s and real Raft 640 in 4 s (32 shared cores). The abstract
  one takes liberties that our replica does not, which found defect 1. Only real Raft could find defect 2.
- **Faults are placed inside bursts of calls**, within a few replication rounds, and each seed enables a random subset
  of the fault kinds.

## Defects

| # | Found by | Defect | Fix |
| --- | --- | --- | --- |
| 1 | Abstract, about 12 of 16,000 seeds (380, 2003) | A leader that knew no majority time used its own clock to decide which load is past. With that clock hours ahead it accepted a capacity below live reservations. | `OperatorHandler.checkLoad` treats nothing as past without a majority time; `ClockTest`. Latent: today's `MajorityClock` always knows a time on a leader, but `BrokerEnvironment` does not promise it. |
| 2 | Raft, 2 of 640 seeds (207, 566) | After a whole domain restarted with one empty disk, no leader was elected within 10 s. In seed 566 the empty disk was the old leader's, and the two others took turns holding each other's pre-votes because it was still connected. | Found independently by the replication tests, and fixed in 8052037. Both seeds pass since. |

After both fixes, 16,000 abstract and 640 Raft seeds passed. Neither they, the directed tests nor 1,500 fuzzed sequences
found a defect in signalling itself.

The harness had three errors of its own. It allowed a reply 5.5 s, but the broker waits 5 s for the outcome and
1 s more for the barrier, so the bound is 6.05 s. It let a `HOLD` that was delayed by 10 s arrive just before the 10 s
check, so late signals now stop 3 s after healing. And it has to ignore writes that change nothing, because only the
leader rewrites the header for a read barrier (this one was seen by reading, before the first run).

Those two limits were lifted later. The bound is the documented 6 s, a late signal may arrive at any time, and `TimeoutChecker` gives each hold its own 10 s.
The 6 s in `docs/reference/api.md` weaken no promise. S1 has 202 after 5 s or 503, and S7 requires a durable request before a 202. `adc90eb` had the same two timeouts, of 5 s and 0.9 s, but did not document the second.

## Mutations

The directed tests detect all 26 mutations. 300 random seeds detect 19. They miss the three that need a lying neighbour,
which the random runs lack, and these four:

- Abort on a 5 s timer, pending after failover, and no read barrier. Each needs a rare coincidence with a long stall or
  a deposed leader. More seeds were not tried.
- Abort on seeing `REFUSED`. A refusal leaves a tombstone, so that attempt can never be decided and the early release
  breaks no promise. Only the directed test, which asserts the rule itself, notices.

## Model

| Version | States | Time |
| --- | --- | --- |
| `INQUIRE` tracked like the other signals | not finished | over 200 s |
| Every `INQUIRE` counts as sent, except in the progress check | 8,534,858 | 150 s on a loaded machine |

Progress is an assertion after a deterministic fair run from each state, which needs no cycle search. Its first
counterexample was the model's own: a network that keeps signals forever recreated an aborted hold in every round.

### Two rounds

This section is the study before two rounds were built; the next one checks what was built. In this variant the origin sends `COMMIT` on `HELD`, without waiting for its decision record. Without rule 2 below
it charges twice: the origin fails over, loses the decision, and starts another attempt. It is safe (4,472,978 states)
with three more rules, and has a counterexample without any one of them:

1. The origin's *hold* is durable before it sends `COMMIT`. The hold round overlaps the others, so this is nearly free.
2. A new origin leader never aborts an inherited hold. It repeats `HOLD` for the same attempt, commits on `HELD` (which a
   charged domain must send too), and aborts only on a recorded `REFUSED`. Until then it cannot answer "pending".
3. An abort is durable at the origin before `ABORT` is sent. Otherwise the next leader commits on a stale `HELD`.

What it gives up: after an origin failover, a request whose path has a domain down can be neither refused nor rerouted,
and its holds stay in the healthy domains until that domain returns. Every crankback and every retry after `BUSY` frees
its downstream holds one replication round later. The model has no prices: the new leader would also have to reach the
same verdict on `max_price_micros`. The queueing model of the design put the gain at 12 to 21 ms of p99.

## Checking two rounds as built (76e6ee9)

The invariant "a charge follows the origin's committed decision" gave way to these:
`COMMIT` or a charge needs every hold committed; a request has one such attempt; no domain drops its hold; the origin's
outcome names it; `ABORT` needs the origin's hold to be gone from its committed state.

### Defect 3: a charge for a request that was refused for its price

Found by review. The new leader recovers an attempt, finds it above `max_price_micros`, and aborts it. The abort left no
tombstone. A carrier lowers its price, the deposed leader repeats `HOLD`, gets a `HELD` within the limit and sends `COMMIT`,
because its own hold is committed. The study above had assumed that an attempt has one price.

| Check | Before the fix |
| --- | --- |
| `RecoveryRuleTest.deposedLeaderGetsNoLowerPriceForAbortedAttempt` | `COMMIT` for an aborted attempt |
| New invariant "one price per domain and attempt" | 20 of 3,000 abstract seeds fail (first: 29). That is the precondition, not the wrong charge. |
| Model, `WITHOUT_ABORT_TOMBSTONE` | Counterexample after 7,595,971 states |

| Option | Verdict |
| --- | --- |
| Three rounds for a request with a price limit | One line, but those requests lose the gain. Not built. |
| A tombstone in a record after the abort | An entry may end between the two records, and a failover then loses the tombstone. Not built. |
| One record replaces a hold that may have been voted on with a tombstone | Chosen (c68bcef). It costs one row for each such abort and nothing for a confirmed first attempt. Its speed was not measured. |

### Open: a carrier that changes its vote

A scripted run reproduced it: the last domain sends `HELD`, the origin sends `COMMIT` and fails over, the last domain answers
`RECOVER` with `REFUSED`, and the delayed `COMMIT` reaches the honest transit domain before `ABORT`. That domain charged for a
refused request. With three rounds the decision was durable first, so this lie had no effect. A domain could answer `RECOVER`
from the vote in its memory, but would forget it in a failover, and a durable vote is the third round again. It stays a
documented limit, within the trust model: a liar can harm the reservations that cross it.

### Results after the fix

All on 6 shared cores at the lowest priority.

| Check | Result |
| --- | --- |
| Abstract seeds 0 to 32,999 | Pass (the last 30,000 in 120 s) |
| Raft seeds 0 to 2,799 | Pass (the last 2,500 in 43 s) |
| Directed tests, 1,500 fuzzed sequences | Pass |
| Mutations | All 39 detected, 14 of them for rule 8. Which of them random seeds detect was not measured. |
| Model | 5,494,774 states without an error; all 18 variants fail; 133 s for the script |

The review found no other hole in revocation, the contention queue, single-domain paths, split entries or waiting callers.
The audit accepts charges of a pending reservation, and reconciliation relies only on "hold or charge", which still holds.

## Runs with a dead carrier

A run with a dead carrier checks the survivors' ledgers, retries, events and replicas, and that a request without progress is refused within 8 s. The carrier then returns, and must free and credit what it has missed.
