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

**Left.** These are the documented risks of `--force`. The retry of a plain request gets 409 until the neighbour returns. If it is confirmed on another path, both attempts are charged,
as `known-bugs/core/forced_resume_books_retry_twice.py` shows. Avoiding that needs a deposit of every request. Releasing the original needs a release without a reservation of its own, which was not attempted.

**Tests.** `DepositTest.retryOfAGroupWaitsForTheNeighbourThatHasItsMember`, `depositedRequestIsUnavailableUntilItsNeighbourReturns` and `returnedCommitReplacesTheRefusalOfItsRetry`.
On nodes, `test_forced_resume_keeps_outcomes_that_only_dead_neighbour_has` in `acceptance/test_deposits.py`.
