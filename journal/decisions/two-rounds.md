# Two replication rounds

## Problem

With three rounds the kickoff's p99 was 86 ms. A round waits for the entry in flight, for pacing and for its own syncs, 10 to 15 ms in
all on a shared machine, so the origin's decision round was about a quarter of the median. The model in roofline.md put the gain of
removing it at 12 to 20%.

## Options

| Option | Verdict |
| --- | --- |
| Three rounds (up to `5dea8b6`) | The simplest recovery: a new origin leader aborts what it inherits. |
| Two rounds; a new origin leader repeats `HOLD` | The variant that was model-checked first (simulation.md). Not built: two inherited attempts that each hold part of the other's path may neither abort nor be revoked, so they would wait for each other forever. The model has one request and could not show that. |
| **Two rounds; a new origin leader sends `RECOVER`** | A domain that has not voted writes a tombstone and refuses, so recovery never waits for capacity. |
| The last domain commits once every hold is durable | Not built. It halves the traversals of the path, an estimated 26% more. But the origin could no longer abort toward a paused or cut-off domain, so one failure would pin holds and leave requests pending. |

The origin appends its decision on `HELD` and delays only `COMMIT` until its hold is committed. Delaying the decision instead would have cost a
path of one domain a second round.

## What it costs

- A request stays pending if its origin changes its leader *and* a domain on its path is unreachable. Before, that needed a decided
  request. A domain that has not voted ends the wait, so only holds that were answered or inherited are affected.
- `ABORT` leaves one round later, so crankback and contention free their downstream holds later.
- An aborted hold that may have been voted on leaves a row.
- A carrier that votes both ways can, during a failover of the origin, make an honest domain charge for an attempt that is not decided.
  Fencing every relaying domain would only turn that into a request that stays pending forever.

## What went wrong

The first version let a new leader abort on `HELD` above `max_price_micros`, on the argument that every leader sees the same offers. An
independent review found the gap: after the `ABORT`, a deposed leader's repeated `HOLD` could get a *new* hold at a lowered price and commit
it. Hence the tombstone. simulation.md has the checks.

## Gain

The kickoff (10 s) before and after this change alone, in alternating runs. Cells are p50 / p99 in ms; the host grew quieter from pair to pair.

| | First pair | Second | Third |
| --- | --- | --- | --- |
| Three rounds (`5dea8b6`) | 75 / 156 | 49 / 84 | 44 / 73 |
| Two rounds (`76e6ee9`) | 44 / 82 | 41 / 72 | 38 / 66 |

On a quiet host that is about 15% at the median and 10 to 14% at the p99, at the same CPU. The first pair mostly shows the host. Runs on separate machines
showed no gain, but did not alternate (separate-machines.md).
