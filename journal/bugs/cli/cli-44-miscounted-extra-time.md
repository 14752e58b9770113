# cli-44: a sync bought or dropped extra time after a start was changed elsewhere

**Found by** a model tester of the clients. It is a remainder of cli-5.

**Cause.** To tell a moved feed from a resized one, the sync used an upper bound of the extra time, which included cancelled extensions and the whole first reservation of a feed from another origin.

**Fix.** It adds up the inherited extra time and the extensions that were not cancelled. A later start is no move if exactly that time follows the row's end.

**Limit.** A move also releases an extension. One that is cancelled after a change of the start, or in the same second, therefore still counts.

**Test.** `SyncIT.countsOnlyBoughtExtraTimeAfterAChangeOfTheStart`.
