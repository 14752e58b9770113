# cli-27: a booked primary is reported as refused

**Found by** a model tester of the clients.

**How it showed.** A sync that retried a refused backup gave the refusal to the primary, and had no line for the backup.

**Cause.** Any refusal of a revision was the primary's.

**Fix.** If the primary is booked as the row says, it is `confirmed` and the refusal is the backup's.

**Test.** `SyncIT.releasesADeletedRowBesideARefusedOneAndReportsEachLeg`.
