# stop-11: outages during a stalled commit made its confirmation too large

**Found by** reading the code, and then reproduced in the simulation. A group revised 250 feeds of 6 reservations, and 40 outages reached them while its
commit was stalled. The origin then proposed an entry of 9.1 MB, which stops every leader.

**Cause.** The confirmation rewrites each reservation that the group changes. `GroupSize` reserves room for 16 outages of each, but a reservation can have 68.

**Fix.** While a group is open, `OutageBudgets` charges each further outage to the room that its confirmation has left. A notice that does not fit is deferred,
and its sender repeats it. Reserving room for 68 would have rejected groups that succeed today.

**Cost.** Once that room is used up, a reservation with 16 outages gets the next only after the group's outcome.

**Test.** `OutageBudgetTest` is that scenario. Its first version had 24 outages, and allowed 10 s after the stall to record them. The 40 that show the bug need about 14 s, and it allows 30 s.
