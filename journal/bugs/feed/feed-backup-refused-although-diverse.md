# feed-36 and feed-37: a revision gets `no_route` although the backup could be diverse

**Found by** model testers of the clients (feed-36) and of the core (feed-37).

**Cause.** feed-36: a new backup is one reservation, so it must avoid the paths of all the primary's parts at once. feed-37: a revision of `path` moves a backup
only if that shares a link with the new path, whereas diversity also covers transit carriers.

**Options for feed-36.** Always splitting the backup costs a setup fee for each part, also where a third route would do. Splitting only if the directory has no
third route would still refuse a backup if that route is full or unreachable.

**Fix.** feed-36: if a gap of one leg spans or touches a change of the other leg's route, the origin first quotes the unsplit plan (`GapSplits`). If that is refused, except for
its price, the gap is split at those times. The quote of a revision decides in the same way. The twin, a terminated part that is bought again beside a leg on two routes,
has the same fix. feed-37: `FeedPlanner` compares each backup with the links and transit carriers of the new path.

**A regression of that fix.** A model tester found that such a call could get 503 on every try. The trial quoted every member in turn, each for up to 4 s, and its result ended with
the call. It now quotes only the members that a split would change, and the gaps are split if that takes over 700 ms.

**Cost.** Such a revision takes one more round of quotes. On a path that is slower than 700 ms, it pays the setup fees of a split that it may not need.

**Test.** `BackupDiversityTest`.

A model reviewer undid each fix. Without the split of feed-36, three of the four cases of `newBackupIsSplitOnlyIfNoRouteAvoidsAllPartsOfThePrimary` and all three of `terminatedPartsAreBoughtAgainBesideALegOnTwoRoutes` failed;
the fourth needs no split. With the comparison of links only (feed-37), `revisionOfThePathMovesABackupThatSharesOnlyItsTransitCarrier` failed. With the product code of `7d7f4f3f` reverted in that same run,
`quoteOfABackupThatCanBeSplitEndsWhileTheDestinationIsSilent` got 503, and `revisionQuotesOnlyTheMembersThatItCanSplit` failed.
