# replica-9: overload causes `timeout` refusals

**Found by** a model's reading of the journal (K14 to K18). Only the refusals were attempted, and not the elections or the order of shed requests.

**Symptom.** In the simulation, 400 racers cross one domain that takes 5 ms a signal, and 293 to 365 get `timeout`. On real processes, 400 requests that fit crossed a
transit domain that was stopped between runs of about 1 ms. With stops of 250 ms all got 201, in two runs. With stops of 400 and 700 ms, 32 to 245 were refused, in four runs.

**Cause.** The first `HOLD`s fill the slow domain's queue. Their origins have seen no slow answer yet, so they repeat each about seven times within the deadline, and each holder adds its `INQUIRE`s.
The answers wait behind those repetitions.

**Attempts.** Cells are `timeout` refusals of 400 in `ONE_LINK`, for seeds 0 to 3. "Leak" means that a hold outlasted 10 s, which is replica-8.

| Change | 5 ms a signal | 10 ms a signal |
| --- | --- | --- |
| None (three seeds) | 293, 365, 303 | Leak |
| The window starts at 16, not 512 | 197, 206, 221, 214 | Leak |
| It starts at 8 | 69, 82, 97, 2 | 300, 314, 316, leak |
| It starts at 4 | 0, 0, 0, 0 | 172, 180, 195, 187 |
| The origin repeats nothing (a bound, not a fix) | 0, 11, 77, 0 | 361, 385, 400, 397 |
| Nor is `INQUIRE` repeated | 0, 0, 0, 0 | 198, 283, 350, 337 |
| Beyond 8 overdue signals on a path, one repetition in 300 ms, unless a later signal was answered or 2 s have passed | 181, 187, 221, 118 | Leak |
| Beyond 2, and without the 2 s | 0, 8, 4, 0 | 399, 399, 400, 399 |
| Beyond 1, one a second | 0, 0, 0, 0 | 163, 331, 400, 397 |

The last row failed 2 of 900 random runs; the one that was read had leaked a hold. That trades the third promise under ordinary faults for fewer refusals under extreme load.
A window of 4 adds about seven round trips to every burst of 512, and moves the limit by less than a factor of two. Neither was kept.

**Fix.** [Markers](../../decisions/path-markers.md) tell a slow path from a dead one, and nothing is repeated while it waits. The race has no `timeout` at 5 or 10 ms a signal.

**Proof of the remaining limit.**

- *A shed request can be shed again.* A request is shed only while its customer has work under way toward that destination, so each shedding accompanies progress of that customer, and a
  finite backlog ends. If a customer offers more than its share forever, the number of its unserved requests grows without bound, whatever their order.

**Tests.** `ContentionTest.overloadedDomainCausesNoTimeoutAndKeepsNoHold`, `SlowPathTest` and `RandomSimulationTest.loadCausesNoRefusal`.
