# cli-8: the Java client keeps a silent connection

**Found by** a model tester of the clients.

**How it showed.** After a firewall had dropped the state of its connections, `events --follow` printed nothing more, although new connections worked.

**Cause.** The JDK's `HttpClient` keeps one HTTP/2 connection for a node, and a timeout cancels only the stream.

**Fix.** Each node has its own `HttpClient`. It is replaced once a status call has timed out and nothing else has arrived meanwhile, which takes 8 s.
An unknown outcome now also names the last answer, which a last attempt without one used to hide.

**Options and cost.** Replacing it after the silence timeout of 300 ms would add TLS handshakes to a node that is only overloaded. The cost is one
selector thread for each node that was used, not for each domain.

**Test.** `CommandFaultsIT.replacesAConnectionThatHasGoneSilent` and `ClientTest.namesTheLastAnswerIfTheLastAttemptGetsNone`.
