# The rate of a sweep

The repeated `COMMIT`s after a recovery, the notices of an outage and a write-off ran at 1,700 to 3,500 feeds a second. We guessed that the page of 128 rows for each
round of replication was the limit. That was mostly wrong: the limit is the origin's state thread.

We ran the three in that order on the chain of `bench-bulk`, with 40,000 feeds and the JVM flags of `cluster up`. The first is timed until a listing no longer waits.
Two builds ran at the same time on 10 CPUs of a shared machine. Each cell has the seconds of each run, and then a second customer's p99 in ms.

| Build | Repeated `COMMIT`s | Outage | Write-off |
| --- | --- | --- | --- |
| `cc79c20` | 9.8, 7.2, 7.1; 76 to 100 | 12.4, 10.3, 9.9; 217 to 375 | 31.0, 29.9, 28.0; 309 to 370 |
| The ledger caches 64 blocks (`d488aee`, kept) | 8.4, 6.2, 6.1; 62 to 91 | 12.1, 10.6, 10.6; 299 to 333 | 29.8, 26.9, 27.7; 285 to 383 |
| The cache, and no barrier after the first page | 7.2; 124 | 13.4; 380 | 32.4; 394 |
| The cache, and pages of 512 with a window of 1,536 | 5.2; 194 | 10.3; 1,514 | The origin held an election |

At `cc79c20` the origin's state thread and its collector were busy for 71 to 96% of the time. The thread spent about 130 µs on a repeated `COMMIT`, 210 µs on an
impaired feed and 470 µs on a terminated one. No change of the paging can thus gain more than a factor of 1.4, and a larger window only queues more work before other customers.

One item stood out in the profile. Each lookup of an attempt copied a block of 16 KiB for each of its two frames, which was 20% of the origin's repeated `COMMIT`s and 38% of
the transit domain's. The cache addresses that. The rest is flat. Of an outage, the attempt to reroute takes 29% and building the feed's record 17%. Store lookups take 11 to 13% and
serialization 9 to 10% of an outage or a write-off. A gain of several times needs flat records for releases and feeds, as plain setups have.

We also considered one index of outbox entries by attempt for `Supersessions` and `RelayedSignals`. Setups must not pay for it, so entries would have to opt in, which needs about as many lines as the two maps.
