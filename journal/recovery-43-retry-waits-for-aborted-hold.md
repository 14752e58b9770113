# recovery-43: a retry waits for a lost attempt that is aborted (open)

**Found by** a model tester of the operator's tools. It is a regression of the fix of recovery-25: `af8462bf` answers 201.

**Symptom.** A request has only a hold in its last domain when the origin loses its disks. After `carrier resume --force` its retry gets 503. That continues after the hold is aborted, while an unrelated neighbour is dead.

**Cause.** `Transaction.refuse` sets `awaitsLostAttempt`. Only an adopted commit or the end of all scans ends that state, and nothing asks the last domain again.

**Options.** The origin could negotiate again whenever one scan ends, or on a retry. If the lost attempt has committed, each such negotiation can be refused before the last domain, which turns a 503 into a 409 for a request that is charged.
A fix must keep the request undecided in that case. That was not tried, for lack of time.

**Test.** `known-bugs/core/retry_waits_for_aborted_lost_hold.py`.
