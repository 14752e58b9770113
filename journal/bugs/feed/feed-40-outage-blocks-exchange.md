# feed-40: an outage at another time made a group on a full link get `capacity`

**Found by** a model tester of the core. It was a regression of the second fix of [feed-29](feed-29-outage-blocks-release.md).

**Cause.** If an outage touched both a member and the reservation that a sibling replaces, `Admitter` ignored that reservation on all links and at all times.

**Fix.** It is ignored only if the member's own old reservation does not cover the member's load during that outage. Such a member is refused anyway. Clipping
the sibling's allocation around each outage would do the same, but would need allocations with holes in the calendars.

**Test.** `OutageReplacementTest.groupExchangesTheLoadOfAFullLinkOutsideTheTimeOfAnOutage`.
