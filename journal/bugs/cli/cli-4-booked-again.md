# cli-4: a sync books a released feed again, or leaves a moved one booked twice

**Found by** a model tester of the clients.

**How it showed.** A feed that a sync had once revised came back after `release`. After a move to another origin was interrupted, every later sync
failed and both feeds stayed.

**Cause.** A sync recognized its own release by `changed_by`, which its revisions set alike and a `DELETE` leaves alone. The remaining release of a
move was sent as an empty group to the new origin.

**Fix.** A sync releases under the revision ID `book:release`. For a feed of `adc90eb`, `ReleaseHistory` repeats the last revision with the body of a
release: 201 proves that it was one, and 422 that it was not. Releases without a step go to their own origins.

**Options.** Letting `DELETE` set `changed_by` would not have helped the feeds that are already released.

**Test.** `SyncIT`: `booksNoFeedAgainThatWasReleasedAfterASyncOrATermination` and `completesAnInterruptedMove`; and `SyncModelIT`, which kills runs.
