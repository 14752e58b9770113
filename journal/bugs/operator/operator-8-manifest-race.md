# operator-8: `cluster up` discarded a rotated token

**Found by** a model tester of the operators' tools. After `cluster up` had overlapped `carrier token rotate`, `cluster.json` had the revoked token.

**Cause.** `LocalCluster` read the file before it took the lock, and wrote that copy back.

**Fix.** It reads the file again under the lock, and starts from the new content if another command has changed it.

**Cost.** None.

**Test.** `acceptance.test_tokens`.
