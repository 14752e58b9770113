# feed-33: a revision was refused with `price` although routes within its limit existed

**Found by** a model tester of the core. A primary of two parts and its backup had to swap their carriers.

**Cause.** `CostSearch` dropped a chain of moves as soon as its partial sum was no improvement: after one part of the primary and the whole backup. A displaced
leg also had to avoid the present routes of the parts that had not moved yet.

**Fix.** Each member quotes its cheaper routes, which gives a lower bound of its price. The members that restrict each other share one branch-and-bound search,
which counts each member that has not moved at that bound. It also continues with members that nothing has displaced, since several may have to pay for one
move. It remembers the subproblems that have failed, so that a long leg does not try every combination of its parts' routes.

Removing the test of the partial sum alone would have left one exponential search for each member.

**Cost.** The joint search quotes one route at a time. If it reaches the request's deadline, the refusal is `timeout`, and says that a cheaper route may exist.

**Test.** `CostSearchTest` computes the lowest total for 41 feeds and tariffs. It requires `price` one micro below it, and a confirmation at it.
