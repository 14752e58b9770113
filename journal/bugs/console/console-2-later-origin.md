# console-2: a purchase forgets its later origins

**Found by** a model tester of the booking desk.

**How it showed.** After a reload between two origins, the page showed the first as `confirmed`, and never sent or named the second.

**Cause.** Each group was stored only when it was sent.

**Fix.** A purchase is stored whole, with the ID of each group, before its first call. Its line shows each origin, and **Repeat** continues in order.
A record of the earlier page is read as a purchase of one group.

**Cost.** None.

**Tests.** `InterruptedPurchaseScenarios.completesBothOriginsAfterAReload`.
