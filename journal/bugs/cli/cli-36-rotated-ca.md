# cli-36: a running client did not follow a CA rotation

**Found by** a model tester of the operators' tools. `events --follow` exited at the next restart of the nodes, and blamed a CA file that was right.

**Cause.** The client read that file once.

**Fix.** After a node's certificate has failed, the client reads the file again and retries once before it counts that node as untrusted.

**Cost.** One more handshake with each node before that error.

**Test.** `ClientTest.readsCaFileAgainAfterACertificateFailure`.
