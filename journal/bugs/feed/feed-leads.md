# Leads about feeds

Model testers had seen these once. Each was tried in the simulation.

| Lead | Result |
| --- | --- |
| `extends` with the feed's ID gets 400 after a revision has bought the terminated first reservation again | Fixed: the ID then stands for the primary. `FeedIntentTest.extensionTakesTheFeedIdAfterATerminatedPrimaryWasBoughtAgain` |
| After `replaces` with new labels, `extend_s` buys its part with the old ones | Fixed: it copied the labels of the leg's last reservation, and a new part of the primary now takes the feed's. `FeedIntentTest.extraTimeOfARevisionHasTheLabelsThatAReplacementHasGivenTheFeed` |
| `diverse_from` has no effect for another time, if the customer has replaced the named reservation | It did not show after the fix of feed-11. `BackupDiversityTest.requestAvoidsThePathOfAReservationThatWasMovedToAnotherTime` |

These were only read, and need no change:

- An `ok` feed's last event is `unprotected` after the removal of its backup. `protected` means two diverse paths, and `revised` reports a removal by a revision.
- A reroute is a new attempt, so each domain judges it by its present rules. The customer gets the stored refusal.
- Two listings that are read one after the other can show a release before and after its end.
