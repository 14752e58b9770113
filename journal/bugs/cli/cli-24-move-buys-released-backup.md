# cli-24: a move buys a released backup again

**Found by** a model tester of the clients.

**How it showed.** After a move to another origin, the next sync added the backup that the customer had released.

**Cause.** The new feed's label said that the request for its backup was still to follow.

**Fix.** It says so only if that request is planned.

**Test.** `SyncModelIT`, in which a repeated sync must have an empty plan.
