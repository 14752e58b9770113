# recovery-18: a released reservation read `releasing` again

**Found by** the random simulation, and shown on nodes by a model tester. The origin was rolled back by less than a second, and its next domain stayed down.

**Cause.** Another neighbour, which knew nothing of the release, opened the startup gate.

**Fix and cost.** Those of [recovery-3](recovery-3-one-neighbour-vouches-for-all.md): the origin answers 503 until the next domain returns, which then repeats its `RELEASED`.

**Test.** `RestartEvidenceTest.restartedDomainWaitsForEveryNeighbour`.
