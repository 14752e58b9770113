# recovery-25: after a forced resume, a confirmed group got 409 and stayed charged

**Found by** a model tester, who saw it once. A model fixer derived the cases from the code, and reproduced them in the simulation and on nodes.

**Symptom.** The origin is restored while the neighbour with a group's commits is down, and resumes with `--force`. The retry is refused. When the neighbour returns, the members are charged,
but stay listed as refused, so the customer cannot release them.

**Causes.**

1. The origin knew of the group, from a deposit or a sibling's receipt, and still planned its missing members anew. Only the members of revisions waited. The twins were
   404 for `GET` of the group and for `DELETE` of a member or its feed, and a new booking for a plain request whose feed had a deposit.
2. A commit that returned after a refusal was charged, and the refusal stood.

**Fix.** `GroupHandler` and `CallGuard` answer 503 about anything that a deposit or receipt shows, until its reservations are back or no neighbour is pending.
A plain request has no deposit, so its retry is still a new request. `ReservationRebuilder` now replaces its refusal with the returning commit, whichever comes first in a later restore.

| Option for the second cause | Verdict |
| --- | --- |
| Refuse nothing while a neighbour is pending | No request that does not fit would get an answer beside a dead carrier, which is what `--force` is for. |
| Release the returning commit | The carriers keep their fees, so a refused request would still cost money, and the first answer was 201. |

**The retry of a plain request** could still be confirmed on another path, and both attempts were charged.

| Option | Verdict |
| --- | --- |
| Deposit every request | Every 201 would wait for a second neighbour. |
| Release the original when it returns | The request would have two charges, and the customer would pay the fees of both. |
| Ask the last domain | Chosen. Every path of a request ends there, so it has the first attempt, and if it is down nothing can be booked. |

While a scan is pending, each `HOLD` carries `loss_time_ms`. `LostAttemptSearch` in the last domain looks for a hold or a charge of that request from before that time, and answers `UNREACHABLE` with the rule `lost_attempt`.
The origin then leaves the request undecided and answers 503. The returning commit completes it. If the scans end without one, it is negotiated again. A lost reservation within the origin is discarded if its retry is confirmed, since nobody else has charged for it.

**Cost.** Those holds wait for a pass over the last domain's charge summaries, 4 bytes a charge. One pass serves up to 512 holds. This was not measured.

**Left.** A domain of an earlier release drops the field or ignores it, and has no other call that finds an attempt by its request: `known-bugs/upgrade/forced_resume_books_retry_twice.py`. The search skips charges of format version 3.
A retry that is refused before it reaches the last domain gets 409 until the neighbour returns, which is the documented risk of `--force`.

**Tests.** In `DepositTest`: `retryOfAGroupWaitsForTheNeighbourThatHasItsMember`, `depositedRequestIsUnavailableUntilItsNeighbourReturns`, `returnedCommitReplacesTheRefusalOfItsRetry`,
`retryOfALostRequestWaitsForItsFirstAttempt`, `retryOfALostRequestWaitsForItsHold` and `retryWithinTheOriginIsChargedOnce`. On nodes, the tests of forced resumes in `acceptance/test_deposits.py`.
