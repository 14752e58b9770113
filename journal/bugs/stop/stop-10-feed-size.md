# stop-10: a group took a feed beyond 1,024 reservations

**Found by** a model tester of the core. A group brought a feed to 1,030 reservations, after which a change of its labels got 400.

**Cause.** Each member was counted alone against the stored feed, and a revision checked the size even if it added nothing.

**Fix.** `RequestResolver.checkGrowth` counts the members of a group by feed, and rejects only growth. A feed that is already too large can be changed
and released.

**Test.** `LargeFeedTest.membersOfAGroupCountTogetherTowardTheSizeOfAFeed` fails without the fix.
