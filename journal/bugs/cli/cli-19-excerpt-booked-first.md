# cli-19: an excerpt that was booked first owns the schedule

**Found by** a model tester of the clients.

**How it showed.** The unchanged excerpt released the full file's feeds, and the full file could not release its own deleted row.

**Cause.** The full file continued the excerpt's schedule, and only the first file name had the right to release.

**Fix.** `book.row` has a hash of the name of the file that added the row. A sync releases what its own file has added, or has listed in its last
results, and names the rest.

**Options.** Giving the new rows a schedule of their own would split a renamed revision from its earlier rows.

**Test.** `SyncIT.releasesNothingFromAnExcerptThatWasBookedFirst`.
