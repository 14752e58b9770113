# cli-5: a sync undoes changes that were made elsewhere

**Found by** a model tester of the clients.

**How it showed.** Extra time was lost when the start was edited by the same amount, or when it was bought during the question. An early start was
moved to the end. A replacement with `--label` was undone.

**Cause.** The merge saw only durations. The plan had absolute times from before the question. Labels are replaced as a whole, which erased
`book.schedule` and `book.row`.

**Fix.** Start and end are merged separately. After its question, a sync compares again, and asks again if the plan differs. A revision has the
preconditions `expected_changed_by`, `expected_start` and `expected_end`, so a change during the run is rejected and compared again too. The origin
keeps a feed's `book.` labels unless the new labels have one.

**Wrong guess and limits.** The first fix told a moved feed from an early start by the bounds of its reservations. `SyncModelIT` refuted that, since a
revision clips them; the extensions that were bought now decide. A later start that is combined with more extra time than it removes is read as a move
once a revision has replaced the extension. An origin of `adc90eb` rejects the preconditions, and gets the revision without them. A release has no precondition, so a change of the old feed
in the midst of a move to another origin is lost.

If an origin has gone silent during the question, the agreed plan is applied without a second comparison.

**Test.** `SyncIT`: `mergesAnEditedIntervalWithExtraTime`, `keepsTheExtraTimeOfAFeedThatWasThenMovedElsewhere`,
`asksAgainIfAFeedHasChangedDuringTheQuestion`, `rejectsARevisionOfAFeedThatHasChangedSinceItWasRead` and
`keepsAReplacementAndALabelThatWereAddedElsewhere`.
