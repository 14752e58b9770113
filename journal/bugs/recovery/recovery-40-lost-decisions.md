# recovery-40: a restore lost the decisions without a charge

**Found by** the project itself, which had recorded it as a limit that `audit` excused.

**Cause.** A recovery returned decisions with their receipts, and a refusal, a probe and an aborted hold have none.

**Fix.** Each domain deposits these decisions, that of a hold when it is aborted. A recovery lists them again with their time. The backup may have the hold, and each restore aborts it once more,
so a decision is skipped if the ledger or an earlier deposit has it.

**Options.** `REFUSED` could wait for the deposit, which adds a round to each domain of a refused path. It does not, so a domain other than the origin can lose the decisions of its last round trip.
`audit` reports such a loss, and a fault scenario accepts it only for a request from the last 2 s before the stop.

**Test.** `DepositContentTest.decisionsWithoutAChargeReturnOnce`.
