# Reservations decided what overlapping and moved extra time meant

**Found by** `FeedIntentModelTest`, once it had a backup's segments and replacements with other times: 8 of the first 100 seeds failed. The last row came from a test of the old feeds below.
Take a match from 19:00 to 20:00 with the extra time X until 20:30.

| Calls | Wrong result | Cause and fix |
| --- | --- | --- |
| `replaces` lengthens the match to 20:10, and another gives X 30 minutes | The feed ended at 20:30, but at 20:40 if the match had been terminated. | The duration counted from X's reservation if another reservation covered the overlap. It now counts from the segment. `FeedChecker` had accepted both, and now accepts one. |
| The match is lengthened, shortened again, and X is released | 20:00 to 20:10 stayed booked and charged. | The overlap stayed main time. Time that a part gives up now returns to the reservation that still has it. |
| The same, after a reroute of X | The same | A reroute counted as extra time only if it had exactly the segment. |
| After a move, X is lengthened into the next extra time, and released | The next extra time lost the overlap. It took 3,000 seeds. | The release cut every reservation that had the time, and now leaves one that was bought for it. |
| The match is moved into X, and X is released during a revision | The match lost its first minutes. | The revision left them in X's reservation. Such a release now waits for it, as after a move. |
| After a move, `replaces` names extra time that ends in the reservation of later extra time | The later extra time became main time there. | The edit dropped the extra time of the replaced reservation instead of the named one. |
| Extra time is released, and the next is moved away | The feed ended with the released time, which the next revision bought. | The end is now that of the last segment. |
| After a move, two extensions are released, and a call names the second remainder | `replaces` changed the first remainder, and `DELETE` released both. It took 3,000 seeds. | Both had joined one chain with the same `branch`, which now has a hash of the released ID. |
| After a move, X is released, and then the first reservation | Some of the next extra time was released too. | X's remainder had joined the chain of the first reservation. It now joins one that carries the same segment. |

**A wrong fix.** Returning all of an overlap also returned what the replacement kept, and failed more seeds than it fixed.

**Feeds of `4c695a28`.** Of 300 that it had stored, all read the same after the upgrade, and 3 differed after a later `DELETE` of moved extra time. The present result is right in each.
In two, the last primary was released beside a backup. The old release started the feed at the border between two reservations, a time that no call had named; the interval now stays.
In the third, the feed began with the released time. The old release kept that start and reported `unprotected`, although its own guide says that the release of the first part shortens the feed.
Since the last fix of the table a fourth differs, in which the old release drops 20 minutes of extra time that no call has named.

**Not modelled.** A request that covers moved extra time, which cuts it for good; further calls between the termination of an overlapping part and the next revision; a second backup; other sites.

**Tests.** `NamedPartTest` has each row, and both kinds of old feed.
