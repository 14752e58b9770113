# cli-54: the repair of a terminated part bought a released part again

**Found by** a model tester of the clients.

**How it showed.** The customer released the backup's extra time, and a carrier terminated the primary's. A sync bought both. The same happened within one leg.

**Cause.** A repair is a revision, which completes every leg. The sync asked only whether the last release of some leg was a termination.

**Fix.** `ReleaseHistory` finds the cause for each missing reservation. If the customer has released one, the sync buys nothing, says why, and reports the row as `released`.

**Options.** `extends` could buy only a gap at the end of a leg, and no call buys only a primary of which nothing remains. Releasing the part again after the
revision would lose what the refund tiers keep.

**Cost.** The terminated part of such a feed needs `--overwrite`, an edit, or the console.

**Test.** `SyncIT.buysNoReleasedPartForTheRepairOfATerminatedOne`, which failed before.

**A regression of this fix.** A model tester found that a whole leg was reported as `released` too. Each leg now has its own outcome, which the same test checks.
