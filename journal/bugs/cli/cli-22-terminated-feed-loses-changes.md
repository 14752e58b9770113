# cli-22: a terminated feed is booked again without its changes

**Found by** a model tester of the clients.

**How it showed.** A feed that was moved elsewhere and then terminated came back on the old day.

**Cause.** The new feed took the row's values.

**Fix.** It takes the merge of the row and the terminated feed, as a revision does.

**Test.** `SyncModelIT`, in which a termination must not change the model.
