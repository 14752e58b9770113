# A recovery that loses nothing and ends

Commits `0f450bc`, `2fc595c` and `49558fa`. All times are from 32 shared vCPUs with a load average of 40 to 100.

## Problem

On `afa51d9`, the first restore of `scripts/bench-recovery --feeds 5000` served with 4,999 charges. With 80,000 feeds it did not serve within 120 s.

The class that signs and verifies border records called itself immutable, but held hashers with mutable state, which we had written to save CPU time (signal-path.md). A
neighbour built pages with it on a background thread while its state thread used it too. The scan then skipped the damaged record without a word. The
simulation has one thread, so it could not show this.

## MACs and receipts

Error Prone now checks `@Immutable` on the signer, the sealer and every query that the broker runs in the background. It rejected two other queries, which captured
objects that it could not prove immutable; neither had a race.

In `raft` and `node`, the values that cross threads are `@Immutable`, as is every response body that an I/O thread encodes, and the fields behind a monitor are `@GuardedBy`. Neither the checks nor a
reading of the hand-overs found a race. We had planned on `@ThreadSafe` too, but Error Prone 2.50 rejects that checker's name. Objects that change their owner stay unchecked: write buffers, snapshots,
listing sources, exchanges and TLS sockets. So do the flat signals and `Response`, whose arrays would each need a suppression, and the fields behind a `Lock`.

Nanoseconds for a MAC of 280 bytes, or for sealing 48 bytes with a new cipher object. Each is the best of six rounds in one run. For C2 the cryptographic intrinsics were off,
as a stand-in for the native image, in which we did not measure.

| | C2 | C1 |
| --- | --- | --- |
| Our mutable SipHash | 549 | 635 |
| **Guava's SipHash on one array** | 283 | 881 |
| Bouncy Castle's SipHash | 289 | 570 |
| **Bouncy Castle's Ascon-AEAD128** | 650 | 837 |
| Bouncy Castle's ChaCha20-Poly1305 | 1,736 | 2,263 |
| The JDK's ChaCha20-Poly1305 | 2,124 | 6,494 |
| The JDK's AES-GCM | 4,057 | 7,105 |
| Bouncy Castle's AES-GCM-SIV | 11,881 | 8,677 |

Guava's function is immutable, and had been slow only because we fed it single values. A receipt also needs two MACs for its nonce, and is 17 bytes longer than before. A 64-bit tag
would have saved 8 of them, but Bouncy Castle 1.87 throws `ArrayIndexOutOfBoundsException` for it.

## The scan

These changes were measured only together, and with the paged `COMMIT`s of transaction-and-outbox.md.

| Before | Now |
| --- | --- |
| A page from every neighbour could be applied in one turn. | At most two pages await replication. The next page is requested while the last one replicates. |
| A failover started every scan again. | The progress is logged with each page. The cursor stays with the neighbour, which keeps its last two pages. |
| Up to 4,096 waiting records were kept in memory, and more caused another scan. | They are rows, which a sweep retries. |
| A second scan verified every record again. | A record that the domain has, with no new release, is skipped before any cryptography. |

[Measurements](#measurements) has the results. Sending every `COMMIT` again takes much longer than the scan: an audit that began when 80,000 feeds were recovered took 41 s, because its listing
waits for them. Pages of 512 instead of 128 did not help: run side by side, the audits took 58 and 47 s. Adopting a reservation as confirmed would avoid that, but the next domain's commit does not prove the later ones.

Our first run with a million feeds stopped booking at 348,714, which is one customer's share of the default `maxLiveReservations`.

## Measurements

`scripts/bench-recovery` restores a domain from a backup that precedes its feeds, and audits the clients' history afterwards. Without `--kickoff` it restores the origin of a
chain of three domains. The times run from the restored domain's election until it serves. They are from 32 vCPUs that other work kept at a load average of 40 to 100, and every audit was clean.

| Options | Feeds recovered | Time |
| --- | --- | --- |
| `--feeds 5000 --restores 50` | All 5,000, in each of the 50 restores | 0.5 to 1.3 s |
| `--feeds 2000 --restores 3`, with or without `--history 100000` before the backup | 2,000 | 1.0 to 1.4 s, and 0.4 to 0.8 s of the neighbour's CPU |
| `--restores 2` | 80,000 | 5.3 and 6.0 s; 11 to 13 s at a load average above 100 |
| `--feeds 1000000 --failover` | 1,000,000, with the leader killed halfway and the default heap of 512 MiB | 86 s |
| `--kickoff`: the busiest origin of the full federation | About 12,400 | 10 s |
| `--kickoff`: the domain with the most charges | About 84,000 | 19 s |

One customer can book a million feeds only with `BWBROKER_NODE_OPTS=-Dbwbroker.maxLiveReservations=4000000`. The audit, whose listing waits for the repeated
`COMMIT`s, took 41 s after 80,000 feeds and 299 s after a million.

With `--groups --feeds 53000 --restores 3` the origin is killed while 16 groups are undecided, at 1,000 setups/s. On 6 overloaded vCPUs their holds ended 4.6, 5.2 and 5.6 s after the
election, and the recoveries took 41 to 50 s.
