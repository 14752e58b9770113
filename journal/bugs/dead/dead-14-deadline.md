# dead-14: a request behind a dead carrier was refused after a minute

**Found by** a model tester of write-offs.

**Symptom.** It also left about 1,100 decisions.

**Cause.** Each new `HOLD` queued behind the request's own aborted one, which counted as progress.

**Options.** Ignoring `QUEUED` would refuse requests in an ordinary race.

**Fix.** Once all routes were unreachable, each is probed before it is held.

A group kept its holds for as long as another member made progress without a vote. That fits the one observation of 10 s, which was never repeated. It now gives them up after 8 s,
and holds that member first (`StalledChangeTest`).

**Cost and limits.** One round trip after a repair.

**Test.** `WriteOffTest.requestWithSeveralRoutesToADeadCarrierIsRefusedInTime`.
