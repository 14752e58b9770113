# guard-13: a flood of open streams caused an election on the native image

**Found by** a run of `image-acceptance`, in which `FloodTest.test_open_streams` saw one election, with a token. Alone on the image, three at a time, the test then failed 5 of 18 runs.

**Cause.** The buffers' 48 MiB admit about 86,000 open streams, each of a dozen objects. The image's young generation grows with the allocation rate, so one collection copied them all.
With `-XX:+PrintGC`, at a load average of about 100, seven collections of three floods took 338 to 515 ms. The followers' timeout is 500 ms.

**Options.** A pause goal for the young generation would not shorten the full collection, which took the longest. A higher weight for each stream would shrink the share of large responses under ordinary load.
A limit for each connection would cut off a client or follower with many calls in flight.

**Fix.** A node keeps at most 32,768 open requests, twice its unanswered calls. Beyond that, or beyond the buffered bytes, it closes the largest connection of the caller that has the most.
Before, 128 small connections of one token got another's large one closed. In the last 53 collections of six floods, the longest then took 163 ms.

**Test.** `Http2Test.openStreamsCloseConnectionsOfTheTokenThatHasMost`, and `FloodTest.test_open_streams`, which no longer tolerates an election.

**Promises.** A model reviewer found none broken by this limit, by reading. X15's limits still hold, and one connection can still use its 16,384 streams. X16 sheds complete calls with 429 at half of the
limit, so the other half must be requests that are unfinished, not yet shed, or have an unread answer. X15 already closes connections for those at 48 MiB. Closing one cancels no request (S6), and the flood had broken X12.
