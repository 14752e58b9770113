# cli-64: a sync or a form bought a leg again that was released after it had read the feed

**Found by** a model tester of the clients.

**Cause.** The release of one leg changes none of `changed_by`, `start` and `end`.

**Fix.** A feed has `booked_count`, and a revision the precondition `expected_booked_count`. Every addition by a customer changes `changed_by`, so no release can hide behind one.

**Options.** The IDs of the reservations, or the net cost, would also change with a reroute. Letting `DELETE` set `changed_by` has no ID to set.

**Test.** `SyncIT.rejectsARevisionOfAFeedThatHasLostALegSinceItWasRead` and `StaleViewScenarios.buysNoPrimaryThatWasReleasedWhileTheFormWasOpen`.
