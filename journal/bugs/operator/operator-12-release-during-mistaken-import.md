# operator-12: a release during a mistaken import never arrived

**Found by** a model tester of the operators' tools. The `DELETE` got 200, and the other carriers kept the capacity and the charge. The descriptor of a restored carrier had the same effect.

**Cause.** The credit across a closed border was presumed without `release_presumed`.

**Options.** Rejecting the import would let a neighbour's stale reservation block the directory.

**Fix.** The credit is marked, and `PresumedReleases` runs whenever a neighbour connects.

**Cost and limits.** One read of an empty table for each new session. A release that arrives over 60 s late is credited from its arrival.

**Test.** `RemovalTest.releaseAcrossAClosedBorderArrivesOnceThatHasALinkAgain`.
