# cli-51: a sync of a cp1252 file removed the label of a non-ASCII heading

**Found by** a model tester of the clients, as a lead.

**How it showed.** A column `Región` was booked as the label `region`. After the file was saved as cp1252, a sync replaced that label by `regi_n` on every feed.

**Cause.** Only a column's values were checked for bytes that are not UTF-8.

**Fix.** A heading with such bytes is an error if it can stand for a booked label that no column gives any more.

**Options.** Rejecting every such heading would stop the schedules that were always saved as cp1252.

**Test.** `SyncIT.removesNoLabelBecauseItsHeadingIsNotUtf8`, which failed before.
