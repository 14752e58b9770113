# Reconciliation

**Problem.** Two domains that trust neither each other nor a third party must name every differing reservation among a
million, while reservations flow, without showing more than they share.

## Finding the differences

| Option | Cost for 1 million shared charges | Verdict |
| --- | --- | --- |
| Send every entry | About 50 MB (estimate), and a sort or a hash table of all entries, because each domain stores them in its own order | Not built: too much for a 200 MiB heap |
| Merkle tree by reservation ID | Needs an index in ID order, which every setup would pay for | Not built |
| Invertible Bloom table | One scan, but it needs the size of the difference in advance, and a doubled entry is a special case | Not built |
| **Additive digests in 65,536 buckets** | 768 KiB of state, a 1 MiB message, a second scan if anything differs | Built |

A sum, unlike XOR, does not cancel a duplicate. Buckets go by reservation ID alone. Bucketing by time would cluster the
in-flight entries, but a duplicate with another billing time would then look like a missing entry on the other side.

Measured with `ReconciliationBenchmark 1000000`: both domains in one JVM, `-Xmx200m`, SerialGC, C1 only, no network.
Other builds and clusters shared the machine throughout.

| Load average | No difference | 3 missing | 2,000 missing |
| --- | --- | --- | --- |
| 32 | 2.7 s | 3.1 s | 3.2 s |
| about 130 | 5.7 s | 5.2 s | 11.0 s |
| up to 250 | 4.1 s | 6.3 s | 11.5 s |
| up to 250 | 8.0 s | 30.1 s | 13.8 s |

The 10 s goal holds when the two scans each get a core, and not on a machine that is oversubscribed four to eight times.
A million charges were not run on real node processes.

## In flight or different

- *Ignore the last N seconds.* Unsound: a partition stalls a commit for any length of time.
- *Only the downstream side can lag.* My first assumption, and wrong: a transit domain forwards `COMMIT` before its own
  record commits, so either side can be ahead.
- *`DomainView.listHolds`.* It does not say which border a hold crosses, so a neighbour could probe for reservations on
  other borders. The hold rows of the snapshot do.
- **Chosen:** the side without the entry checks a second snapshot, taken after both first ones. One record replaces a
  hold with its charge, and an allocation with its credit, so a correct domain always has one of the two.

An invented credit for a live reservation looks exactly like a release that has not arrived, so credits get a 10-minute
limit. It is measured on the clock of the side that wrote the credit, so clock skew between domains does not matter.

## One protocol for both sides

A responder that signs the initiator's statement signs claims that it has not checked. Both sides therefore run the same
code, exchange the same kind of message at each step, and sign only bytes that they built. The scans overlap as a result.
Each run has a thread and blocks, which is far shorter than a chain of futures, and the thread exists only meanwhile.

The first message format had repeated sub-messages. A 4 MiB request of empty ones would decode to 2 million objects, so
pages are now decoded one entry at a time and all other lists have fixed-width elements.
