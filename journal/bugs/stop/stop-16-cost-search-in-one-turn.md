# stop-16: the search for cheaper routes caused elections

**Found by** a model tester of the core. A revision of 128 parts and 128 backups above its `max_total_micros` blocked the origin for seconds.

**Cause.** `CostSearch` started the search of every member in one turn, and after each move restarted the search of every member that is diverse from the moved
one. That is a quadratic number of searches, each of which compares its member with the whole feed.

**Fix.** A move restarts only the search of its own member and one joint search (feed-33). All steps go through one queue, which runs 16 before it yields the
state thread.

**Cost.** If even the cheapest route of each member exceeds the limit, no joint move is tried. The total that the refusal names can then be above the lowest
possible one.

**Test.** `CostSearchTest.quoteCountIsLinearInTheMemberCount`.
