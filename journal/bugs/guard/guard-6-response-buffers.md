# guard-6: large reads through a follower failed other calls

**Found by** a model tester of limits and isolation. 300 reads of a group of 330 KB made another customer's calls through the same follower fail.

**Cause.** At 48 MiB of unsent responses the leader closed its largest connection. That was the follower's, which carries the calls of all customers.

**Options.** A connection for each token would multiply the handshakes after a failover.

**Fix.** Once an eighth of the buffers is in use, a token may have only as many unsent bytes as remain free. A further response above 1 KiB is replaced by 429, or by 503 if the call may have had an effect.

**Cost.** A client that asks for more than about 25 MiB at once must repeat some calls.

**Test.** `ResponseBufferTest`.
