# guard-5: a node that lacked a token answered 413

**Found by** a model tester of storage and replication. The retry of a confirmed group of 80 KiB got a final 413 from a follower that had an empty disk, or had not yet applied a new token.

**Cause.** A route's larger body limit applied only if the node's own copy of the configuration had the token. The same mistake was in `Dispatcher`: beyond 64 concurrent checks of unknown tokens, a leader that might be deposed answered 401 from its own copy.

**Options.** A 503 would never end for a token that is really invalid. Suspending the body until the leader has checked the token needs flow control in both HTTP versions.

**Fix.** An unknown token gets the route's limit, and the leader decides. Checks of unknown tokens share one linearizable read, so they need no limit of their own.

**Cost.** A caller without a valid token can send a body of up to 3 MiB, and then gets 401 instead of 413. All such callers still share 6 MiB of buffers.

**Test.** `TokenValidityTest.forwardsLargeBodyWithTokenThatFollowerLacks` and `deposedLeaderRejectsNoneOfManyCallsWithNewToken`. `StrictRequestTest` expected the wrong 413 for an unknown token; it now expects 401 at the limit and 413 above it.
