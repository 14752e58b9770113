# A restore lost the `earlier_refusals` of a 201

**Found by** `RandomRollbackTest`, seed 232, once `RecoveryChecker` no longer cleared that field.

**Cause.** The commit deposits the field, but the 201 of a plain reservation across a border waited for no deposit.

**Options.** The receipt could hold the refusals, but 16 of them with their details would be stored by every domain of the path.

**Fix.** `Deposits.isDeposited` is true for such an answer, so it waits.

**Cost.** A 201 after a crankback waits for one neighbour's deposit, which is sent during the commit. This was not measured.

**Test.** `RandomRollbackTest`. Its checker now compares every final answer, refusals and revisions too. Its third workload adds revisions, reservations within one domain and a stopped neighbour.
The only exemption is recovery-7: an answer that its origin gave without any neighbour.
