# A group's answer showed a confirmed reservation as pending

**Found by** a model's load script with rollbacks on nodes: one of 4,169 reads was not linearizable.

**Cause.** A recovered reservation is `COMMITTING` until its path has acknowledged the repeated `COMMIT`. The answer to a group waited for its own members, but it also shows the other reservations of each revised feed.

**Fix.** It waits for those too, as a call about the feed does.

**Test.** `DepositTest.retryOfAGroupWaitsForTheOtherReservationsOfItsFeeds` failed before the fix.
