# cli-48: an excerpt on a second worksheet released the other rows

**Found by** a model tester of the clients, as a lead.

**Cause.** A feed records the name of the file that added it. Worksheets share that name and the results file.

**Fix.** With `--sheet`, the feed records the worksheet too, and a sync releases only the rows that this worksheet has added.

**Cost.** It names the deleted rows that were booked without `--sheet`, or by an earlier release, and needs `--schedule` to release them.

**Test.** `SyncIT.releasesNothingFromAnExcerptOnAnotherWorksheet`, which failed before.
