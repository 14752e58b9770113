# cli-25: a repeated `extend` buys again after a move

**Found by** a model tester of the clients.

**How it showed.** After a row had moved to another origin with its extra time, the same `extend NAME` added it once more.

**Cause.** A revision's ID is remembered by its feed only.

**Fix.** `book.row` says which earlier feeds of the row this one continues, and `extend` looks for the revision there.

**Cost and limit.** Extending such a feed needs all origins. The earlier feeds are not found for a row ID of over 100 characters, which a retry ID
shortens.

**Test.** `SyncIT.extendsNoFeedTwiceAfterAMoveToAnotherOrigin`.
