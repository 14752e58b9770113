# cli-38: a sync released the feeds of another schedule with the same file name

**Found by** a model tester of the clients, as a regression since `adc90eb`. A file gained one row of a schedule from another directory, and its sync released that schedule's other feeds.

**Cause.** A feed counted as a deleted row of the file if the hash of the file name matched, which it did for both schedules.

**Options.** The results file cannot decide, because the worksheets of a workbook share it.

**Fix.** Among several schedules, a file continues only one whose feeds it all lists.

**Test.** `SyncIT.releasesNothingOfAnotherScheduleWithTheSameFileName`, which failed before.
