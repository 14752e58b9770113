# cli-41: a statement billed under a label that the feed no longer had

**Found by** a model tester of the clients.

**Cause.** The feed's labels were added to those of each reservation, and a released reservation keeps its old ones.

**Fix.** A released reservation has only the feed's labels.

**Test.** `SyncIT.billsNothingUnderARemovedLabel`, which failed before.
