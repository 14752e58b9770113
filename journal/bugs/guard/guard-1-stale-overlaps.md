# guard-1: a neighbour overbooked a link through a chain of replacements

**Found by** a model tester of limits and isolation. With B replacing A, and C sharing the load of both, a link of 10 Gbps carried 19 Gbps, and restarted followers stopped.

**Cause.** `HoldHandler.placeHold` freed A, because B had replaced it, after the verdict for C had counted A's load as shared. C then had an overlap with an allocation that no longer existed, and its `SUPERSEDE` freed A again.

**Options.** Rejecting such contexts would also reject honest groups whose earlier release is late.

**Fix.** The earlier overlaps end first, and if any did, the attempt is evaluated again.

**Cost.** A second evaluation in that case. A link that was overbooked in this way is not repaired.

**Test.** `DishonestContextTest.holdCannotShareLoadThatItsPlacementFrees`. `replacementsInAnyOrderKeepCalendarExact` is a seeded neighbour with valid proofs, which failed in 18 of 40 seeds.
