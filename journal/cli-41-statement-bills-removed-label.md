# cli-41: a statement billed under a label that the feed no longer had

**Found by** a model tester of the clients.

**Cause.** The feed's labels were added to those of each reservation, and a released reservation keeps its old ones.

**Fix.** A released reservation whose labels came from a row has only the feed's labels. A first fix applied that to all, and so dropped a backup's own label, as a model reviewer found.

**Open.** Without a schedule, a label that a revision has removed looks like a reservation's own, and is still billed.

**Test.** `SyncIT.billsNothingUnderARemovedLabel`, which failed before.
