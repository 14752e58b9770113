# operator-4: `audit` reported violations after a removal or a 410

**Found by** a model tester of the operators' tools. Every past reservation on a removed link was "on an invalid route", and a written-off request "had a charge".

**Cause.** The audit knew only the present directory, and took a written-off request for a pending one.

**Fix.** A released or ended reservation may name links and sites that have left. A written-off request must be credited in full and have no allocation, which the audit did not check before.

**Cost.** None.

**Test.** `AuditAfterChangeTest` and `acceptance.test_removals`.
