# stop-17: simultaneous reads of a large feed stopped its origin

**Found by** a model tester of the core as a lead: parallel reads took a leader's heap to 495 of 512 MiB. 300 reads on connections of their own passed. After 3,000 on one HTTP/2 connection,
the domain answered nothing for over 90 s. That run's logs were not kept, so an exit for lack of heap is inferred.

**Cause.** Each call decodes its own copy of the feed, and nothing bounded the answers that waited for a worker to encode them. By reading, calls that wait for the same rows from the disk also all continue in one turn.

**Fix.** `LargeLoadQueue` lets one call per log entry load feeds of over 128 reservations, with the customers in turn, and sheds a customer's calls beyond 64.
The answers that wait for a worker share 32 MiB by the rule of `CallBudget`.

**Cost.** Calls about large feeds run at one per replication round. A client with more than 64 of them at once must repeat some.

**Test.** `LargeReadTest.test_parallel_reads_harm_no_other_customer`, which failed first. The other customer's slowest setup now took 0.28 s. `LargeFeedTest.simultaneousReadsOfALargeFeedTakeTurnsOrAreShed`.

**Promises.** A model reviewer found none broken by these limits or that of guard-6, by reading. X16 says when a caller gets 429, not that it gets none earlier. The 429 and 503 are not final (S1), and the repeated call
succeeds. The queue of X20 is that of new requests. A release of a large feed takes its turn too, and can be shed beyond its customer's 64 calls, as it could already be shed by X16.
