# cli-47: one cell of over 256 bytes made a sync remove that label from every feed

**Found by** a model tester of the clients.

**Cause.** A column with an invalid value is ignored, and the sync took it for deleted. Only text that is not UTF-8 was an error.

**Fix.** Any invalid value in the column of a booked label is an error.

**Test.** `SyncIT.removesNoLabelBecauseOneCellIsTooLong`, which failed before.
