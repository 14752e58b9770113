# console-8: a stale form overwrites a newer change

**Found by** a model tester of the booking desk.

**How it showed.** A form erased another user's label and price limit, a hidden tab extended a feed again, and Change opened the form of another feed.

**Cause.** Revisions were computed from the feed as it was shown, and sent without a condition. The form was not reset while a quote ran.

**Fix.** Every revision carries the shown `changed_by`, start and end as preconditions. A comparison in the console's process was rejected, since it
would miss a change that is still pending. Opening another feed cancels a running quote; during a purchase it is an error.

**Cost.** None.

**Tests.** `StaleViewScenarios.changesNothingWithAFormThatPrecedesAnotherChange`, `extendsNoFeedWhoseEndHasChanged`,
`opensTheSelectedFeedWhileAnotherIsQuoted`.

**Changed test.** `BookingScenarios.changesAndProtectsAnExtendedFeedAndSaysWhatWouldFit` extended the feed through the API while its form was open, and then used that form.
It now opens the form again. Its assertions are unchanged.
