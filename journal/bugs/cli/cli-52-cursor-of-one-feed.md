# cli-52: `events ID --cursor` skipped the events of other feeds

**Found by** a model tester of the clients, as a lead.

**How it showed.** After `events a --cursor FILE`, neither `events b` nor `events` printed the earlier events of `b` with that file.

**Cause.** The file had one position for each origin and customer, which a filtered run advanced too.

**Fix.** A run with an ID has a position of its own. It starts after the later of that and the unfiltered one, so existing files repeat nothing.

**Test.** `SyncIT.skipsNoEventOfAnotherFeedWithASharedCursor`, which failed before.
