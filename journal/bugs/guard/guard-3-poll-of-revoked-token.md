# guard-3: an open poll outlived its token

**Found by** a model tester of limits and isolation. A long poll returned the event of a reservation that was made 5 s after its token was revoked.

**Cause.** A token was checked only when its call arrived. Listings had the same mistake.

**Options.** Answering 401 from the node's own state would be wrong if a failover lost the revocation.

**Fix.** A poll whose token is gone is authorized again before its answer, which gives 401 after a linearizable read. A listing is aborted at its next chunk.

**Cost.** One cached lookup for each answer or chunk.

**Test.** `TokenValidityTest.openPollDeliversNoEventAfterRevocation` and `ListingTest.abortsWhenTokenIsRevoked`.
