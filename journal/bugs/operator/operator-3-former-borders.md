# operator-3: `reconcile` left out former borders

**Found by** a model tester of the operators' tools. After the last link was removed it exited with 0, although a credit was missing on that border.

**Cause.** The pairs came from the present neighbours.

**Options.** Keeping a session without a link would keep the trust that the removal is meant to end.

**Fix.** `GET /v1/domain/neighbours?billed_since=` adds each former neighbour with ledger entries from that time on, and `reconcile` reports such a pair as not compared.

**Cost.** After a border has closed, only periods that begin later can exit with 0.

**Test.** `acceptance.test_removals`.

Since dead-12 is fixed, the original script for a former border can no longer make the ledgers differ, and exits with 2. `acceptance/test_removals.py` covers that case instead.
