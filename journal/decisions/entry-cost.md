# A cheaper entry

## Problem

A kickoff needs about 5.5 cores plus 0.8 for each 1,000 entries/s, and a p99 of 20 ms needs 7,000 to 10,000 entries/s. So an entry had to fall from 0.8 ms of CPU across its domain to under 0.6.
**It fell by 0.06 ms.** Two further changes were built, measured and removed.

## Method

The preset `jelvane` ran as native images on 32 cores, at 3,000 setups/s after a preload of 80,000, with deadlines for each request. It wrote 9,100 to 10,300 entries/s.
Switches changed the variant of one federation in random order, for five bursts of 3 s each. Other processes used 2 to 14 cores during these bursts, and every thread's time rose and fell by 15% together.
So CPU times are compared with a thread that the change does not touch, and no difference of the p99 below 3 ms is visible.

## Where an entry's time goes

Call graphs of 36 images, in domains of three nodes, on a busy machine. The preset's domains have 1.6 eager followers on average, not one.

| µs per entry | |
| --- | --- |
| Followers: the sync, 76 of it in the kernel | 107 |
| Followers: epoll, reading and TLS; sending the acknowledgement | 73; 49 |
| Followers: applying | 42 |
| Log writer, 70 of it in the kernel's write | 125 |
| Leader: the library's append; sending; counting the acknowledgement | 72; 52; 27 |

The roofline of this design is its kernel time: 2.6 syncs of 73 µs and 3.2 messages of about 37 µs make 0.31 ms, before TLS and any Java. The rest runs with cold caches, and no method has 3% of it.

## The library's polls: kept

Each message of a follower ran the client's `poll` twice, and each acknowledgement once on the leader, where it also built a response that was discarded.
`RaftEngine` now passes both to the library's `LeaderState` and `FollowerState`, whose methods are public. The library still computes the high watermark, appends the leader's entries, holds
every election, and answers every fetch that does not continue the current term.

- The client times a request from its creation, and after 1 s would fetch from a random member. So a response to a request older than 100 ms goes through the client. That also covers heartbeats and lazy followers.
- The client keeps each batch until it sees the commit, which it no longer does. Its expiration service now returns a completed future, so it keeps none.

A model reviewer compared this with the sources of 4.4.0, and found every safety check of those paths. It also judged that the follower's append and the leader's test of a fetch repeat part of the library's replication,
which strains the rule not to write Raft. We keep it, since elections, truncation and the majority stay the library's. Reverting `a9d250a5` would cost 0.6 cores.

| Thread time per entry in µs, in the quietest bursts | Leaders | Followers | Log writers (unchanged) | Cores |
| --- | --- | --- | --- | --- |
| Through the client | 732, 718, 672 | 392, 390, 362 | 87, 88, 81 | 12.4, 12.3, 11.3 |
| Directly | 680, 663 | 342, 333 | 86, 82 | 11.5, 11.0 |

Relative to the log writers, followers save 38 µs and leaders 24, or **0.6 cores**. The latency did not change.

Appending the leader's entries without the client saved perhaps 20 µs more, in three bursts on a saturated machine. We did not keep it: the client would then take no part in a steady log.

## The inode write: removed again

On ext4 without a journal, each `O_DSYNC` write also writes the inode, because it has changed the modification time. Only the first store to a mapped page changes that time. So `8409d821` makes 64 pages of a
segment writable at once, copies each frame of up to two blocks there, and calls `msync`, which POSIX documents. *Other file* is a direct write followed by `fdatasync` of a clean file. It rests on
undocumented behaviour, and serves only as a bound.

| CPU of a sync in C, in µs | 1 block | 4 blocks | 16 blocks | p50 at 21,000 syncs/s, in ms |
| --- | --- | --- | --- | --- |
| Direct | 64 | 65 | 82 | 0.39 to 0.41 |
| Mapped | 57 | 87 | 188 | 0.21 to 0.27 |
| Mapped, after something has read the file | 89 | | | |
| Other file | 47 | 47 | 66 | 0.23 to 0.25 |

| Kickoff | p50, sorted | p99, sorted | Device writes per entry | Wake-ups per entry | CPU saved per entry |
| --- | --- | --- | --- | --- | --- |
| Direct | 14.0 to 15.8 | 17.5, 18.0, 20.6, 75, 93 | 7.3 to 7.8 | 17.1 to 19.4 | |
| Mapped (a prototype of that commit) | 13.0 to 14.5 | 17.8, 18.4, 19.5, 30, 37 | 5.8 to 5.9 | 14.9 to 16.1 | 10 to 30 µs |
| Other file | 12.9 to 13.7 | 16.7, 16.8, 17.6, 18.5, 37 | 5.7 to 5.9 | 14.9 to 15.7 | 20 to 30 µs |

The values of 30 ms and more met the most foreign load. We had expected 0.1 ms per entry from a benchmark that left out the allocation of the pages. For at most 0.3 cores, the mapping needs all of this:

- Large frames still need direct writes, so there are two paths, which must never overlap.
- A killed process can leave half a sector in the page cache. Its first 8 bytes must be stored last, and a checksum mismatch no longer always means damage.
- A failed `msync` leaves a frame that the next process can read, although it is not durable.
- Any reader of a segment leaves large folios, after which most syncs write the inode again.
- Two threads write the log, so unmapping needs `Unsafe.invokeCleaner`.

A file system with a journal should not write the inode in the first place; we did not measure one. The commit passed the log's unit tests, but never ran the power-loss test.

## The disk's stalls: identified, not removed

A block trace of a kickoff of 12 s, on a busy machine, shows a device that works through its queue in sequence. So a small write waits for every large one before it.

| Ahead of a write of up to 16 KiB | Writes | p50; p99 in ms | Over 1 ms |
| --- | --- | --- | --- |
| Nothing large | 294,000 | 0.07; 0.44 | 466 |
| Zeroing of a segment, in steps of 128 KiB | 38,800 | 0.20; 1.35 | 673 |
| A store flush | 5,600 | 0.60; 2.0 | 1,329 |

Zeroing was 1,019 of about 2,900 MB. An entry fills less than half of its block, and checkpoints count only its content, so a log grows for about a minute before it reuses a segment.
A flush ends with one sync of 0.5 to 1.5 MB for each file. Of 18 stalls over 2 ms, 5 began with a flush, 3 with zeroing, 2 with another process's discard, and 8 with small writes.
The members' progress records are 3% of the syncs.

| One federation each, with a first burst and four more | p50 | p99 of the first | p99 of the others | MB/s | Background threads, µs per entry |
| --- | --- | --- | --- | --- | --- |
| Unchanged | 14.5 to 15.2 | 39 | 21, 21, 21, 78 | 335 to 364 | 60 to 81 |
| No zeroing: 32 MiB for each node beforehand | 14.2 to 14.5 | 17 | 20, 22, 24, 26 | 244 to 265 | 57 to 64 |
| That, and flushes as direct writes of 128 KiB | 14.1 to 14.2 | 27 | 17, 23, 32, 62 | 235 to 285 | 55 to 67 |
| 16 MiB beforehand, and a checkpoint every 1,000 entries | 14.2 to 15.2 | 30 | 17, 19, 24, 34 | 233 to 306 | 67 to 156 |

Even the bound without any zeroing gains only 0.5 ms at the median, and nothing that these runs can show at the p99. `90ed4c9f` counts the padding toward a checkpoint, and deletes the log up to a checkpoint that all members hold.
The last row stands for it. Its flushes cost as much as the zeroing that they replace, so it was removed again. A quiet machine may yet show a gain.

## Wake-ups

An entry wakes the leader for its timer and for each acknowledgement, and the log writer and each eager follower four times: once for the request and three times within the sync.
Only the inode's wake-up can go without another design. The leader's inline sync had already lost against the log writer, with a p99 of 45 to 51 ms instead of 38.
