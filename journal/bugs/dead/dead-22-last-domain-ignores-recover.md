# dead-22: a restarted last domain kept an origin's hold

**Found by** the simulation, once every run with a dead carrier checked the age of each hold (seed 216).

**Symptom.** A hold that did not cross the dead carrier stayed, and its request pending, until an operator resumed the destination.

**Cause.** While it waits for a neighbour, a domain traces an unknown attempt downstream before it answers `RECOVER`. The last domain sent that trace to nobody.

**Fix.** It concludes at once what it would answer to another domain's trace: that no later domain has committed.

**Test.** `WriteOffTest.restartedLastDomainKeepsNoHoldForItsOtherNeighbour`.
