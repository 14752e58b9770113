# A revision could not give the primary its backup's path

**Found by** a model tester of the core. It got `no_route`, although the two legs could swap.

**Cause.** The plan kept the backup, so the primary had to avoid it.

**Fix.** A backup with a link of the new `path` is planned again. One that shares only a transit carrier still causes `no_route`.

**Test.** `FeedRoutingTest.primaryTakesThePathOfItsBackup`.
