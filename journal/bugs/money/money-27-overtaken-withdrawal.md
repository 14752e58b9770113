# money-27: a release that overtook a withdrawal credited delivered time

**Found by** a model tester's reading of the code. A simulated scenario reproduced it.

**Symptom.** Every carrier credited an outage until its declared end, although its owner had withdrawn it before the release.

**Cause.** [money-5](money-5-overtaken-notice.md) let a release collect new outages, but the origin's version of a known one always won.

**Options.** Shortening it in every release would break the price limit of a reroute and the cost limit of a group, which have counted on that credit.

**Fix.** The origin marks any other release with `accepts_withdrawals`. The owner then ends its outage in `RELEASE`, and the domains upstream take that end from `RELEASED`, also in a recovery.
The origin does not answer the notice meanwhile, so the owner keeps the withdrawn outage.

**Cost and limits.** One optional field. Replacements, a group's releases, a withdrawal in the second of the release, and owners behind a carrier on an earlier release credit as before.

**Test.** `CreditTest.releaseCollectsTheWithdrawalWhoseNoticeItOvertakes` and `withdrawalThatMeetsAStalledReleaseEndsTheCreditedTime`.
