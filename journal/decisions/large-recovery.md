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

docs/carrier/recovery.md has the results. Sending every `COMMIT` again takes much longer than the scan: an audit that began when 80,000 feeds were recovered took 41 s, because its listing
waits for them. Pages of 512 instead of 128 did not help: run side by side, the audits took 58 and 47 s. Adopting a reservation as confirmed would avoid that, but the next domain's commit does not prove the later ones.

Our first run with a million feeds stopped booking at 348,714, which is one customer's share of the default `maxLiveReservations`.
