# recovery-43: a retry waits for a lost attempt that is aborted

**Found by** a model tester of the operator's tools. It is a regression of the fix of recovery-25: `af8462bf` answers 201.

**Symptom.** A request has only a hold in its last domain when the origin loses its disks. After `carrier resume --force` its retry gets 503. That continues after the hold is aborted, while an unrelated neighbour is dead.

**Cause.** `Transaction.refuse` sets `awaitsLostAttempt`. Only an adopted commit or the end of all scans ends that state, and nothing asks the last domain again.

| Option | Verdict |
| --- | --- |
| Negotiate again when a scan ends | The abort may not have reached the last domain by then. |
| Negotiate again on a timer | Each round places holds and reads the last domain's ledger, for as long as a neighbour is down. |
| Negotiate again on each call about the request | Chosen. |

**Fix.** The last domain says whether the lost attempt is only held. If so, the next call about the request starts another negotiation, which the last domain checks like the first.
While a scan is pending, no refusal of that negotiation is recorded, because it does not show that the lost attempt is aborted. A committed attempt is not asked about again.

**Limits.** A retry that no longer fits gets 503, not 409, until the scans end. So does a group whose deposit has returned, since a member may have been committed through the pending neighbour.
A failover forgets the report, so the next negotiation counts as a first retry. A repetition across a carrier of an earlier release is not checked, which is recovery-25.

**Tests.** `DepositTest.retryIsConfirmedOnceItsLostHoldIsAborted`. `retryThatHasMetItsLostHoldIsNotRefused` guards the 503, and passed before the fix too.

**Second fix.** The 503 of the limits also delayed a request that cannot cross the dead neighbour, while a first retry that could cross it got a final 409 and later 201. `PendingBorders` now decides both by the routes of the request:
`DepositTest.retryOfAnAbortedHoldWaitsForNoUnrelatedNeighbour` and `retryIsNotRefusedWhileItsCommitMayReturn`.
