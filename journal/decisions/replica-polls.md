# What an entry costs, and pacing by the wait for a processor

## Method

A quarter of the kickoff: 15 domains and 60 nodes on one 8-core virtual machine, C1, 10,000 preloaded, and a new federation for each run. So
750, 2,000 and 4,000 setups/s stand for 3,000, 8,000 and 16,000. The full federation was not run.

## The budget

At 750 setups/s the nodes used 5.5 cores: 3.5 in leaders' state threads, 1.2 in followers' and 0.45 in log writers. Shares of the samples of 15 followers (`39c8303`):

| Part | % | In the skeleton |
| --- | --- | --- |
| The synchronous write: three device operations | 22 | Yes |
| Socket calls and epoll | 10 | Yes |
| TLS, framing and the event loop | 11 | No |
| The library's `poll` | 12 | No |
| The wrapper: log index, sectors, headers and scheduling | 14 | No |
| Applying entries; the store's threads | 15; 8 | No |
| Compilation, collection, zeroing and progress writes | 6 | No |

No method of the wrapper has more than 1.5%. On leaders the library has 9% of the samples, and the log writer 11%, two thirds of it in the kernel.

## Shorter polls gained little

`39c8303` skips the maintenance components in polls that only replicate, answers a change of urgency without a full poll, submits a majority's
acknowledgements to the library together, and wakes the log writer without an executor. A wake-up with only signals already skipped the library. Every second domain ran
the new code, and the halves were swapped in a second run. CPU relative to the old code:

| Leaders' state threads | Followers' state threads | Log writers |
| --- | --- | --- |
| 0.98 | 0.99 | 0.91 |

We had expected 5%. The first two figures are within the method's noise, and the four changes were not separated. Only fewer entries reduce what remains.

**Applying later was not built.** Followers apply at about 13 us per setup, which is already the cost with warm caches. Applying and storing are 5.5% of all CPU,
and the lazy followers' part about 2.4%. Deferring that moves it to the end of the burst or into a failover. With `followerApplyIntervalMs=3000`, followers' state threads
used 1.17 cores in one run, against 1.17 to 1.32 in six without it.

**Throughput.** A hot leader read its lazy followers' batches from the disk, because 180 ms of entries exceeded the log's cache. A batch now also leaves at 256 KiB, and the
cache grows with the heap. Only a simulation test covers this; one domain on its own machines was not measured.

## Pacing

The pause of pacing.md compared rounds with the fastest one ever. It never ended after a nearby follower failed, and it cost 6 ms on separate machines, where rounds
only jitter. What it was meant to detect is a shortage of processors. The log writer measures that directly, as the time from a request until it runs. The leaders' median was
0.1 ms at 40 setups/s, about 0.23 ms at 750, and 0.4 to 0.7 ms from 2,000 on.

Cells are p50 / p99 in ms, one line for each run. The code under the rule differs between the three groups, so compare within a group.

| Rule | 750/s | 2,000/s | 4,000/s |
| --- | --- | --- | --- |
| The old pause | 30 / 144 | 90 / 278 | 328 / 688 |
| | 21 / 69 | 69 / 206 | 210 / 451 |
| None | 30 / 96 | 120 / 346 | 717 / 1,894 |
| | 33 / 123 | 128 / 362 | 711 / 1,932 |
| | | | |
| 100 times the wait beyond 0.2 ms, over 16 entries (`0cd9acf`) | 34 / 81 | 78 / 127 | 149 / 261 |
| | 41 / 82 | 78 / 108 | 177 / 455 |
| None | 23 / 48 | 75 / 136 | 376 / 1,235 |
| | | | |
| **200 times the wait beyond 0.45 ms, over 64 entries** (`601ddd6`) | 20 / 37 | 65 / 100 | 125 / 216 |
| | 19 / 33 | 66 / 102 | 97 / 184 |
| | 23 / 45 | 60 / 98 | 197 / 447 |
| None | 23 / 46 | 62 / 137 | 394 / 1,423 |
| | 22 / 42 | 50 / 111 | 276 / 872 |
| | 25 / 60 | 69 / 125 | 331 / 1,994 |

We first removed the pause without a replacement (`39c8303`), expecting slow rounds to batch enough by themselves. They do not. The first threshold then engaged at the kickoff's rate. The
constants come from this one machine, and separate machines were not measured again. There the old pause's 6 ms should be gone, and the wait behind the one entry in flight remains: a follower
has one fetch outstanding, so removing it needs entries that are pushed ahead of the fetch.
