# replica-10: clocks that were ahead hid live allocations

**Found by** a model's reading of the docs. The listings of allocations and links took them for ended.

**Cause.** They used the clocks, and not the verified time.

**Options.** Always using the verified time would list ended allocations after a downtime of unknown length.

**Fix.** `ClockGuard` tracks whether the verified time lacks any downtime. If it lacks none, the listings use it in place of clocks that are over 300 s ahead.

**Cost and limits.** A domain that boots with wrong clocks cannot tell that from downtime, and believes them.

**Test.** `ClockTest.clocksThatHaveSteppedAheadHideNoLiveLoad`.
