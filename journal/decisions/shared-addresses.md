# Equal code addresses in all images

## Problem

A kickoff needed 11.6 cores, against 9.8 for `4c695a28`. Its profile is flat: 140,000 context switches a second, of 60 to 85 µs each, and no function with 2% outside the kernel's wake-ups.

| % of the nodes' samples at 3,000 setups/s | Java | Kernel | TLS library | C library | RocksDB |
| --- | --- | --- | --- | --- | --- |
| Intel Xeon | 52 | 31 | 7 | 6 | 3 |
| AMD EPYC | 45 | 43 | 5 | 5 | 2 |

On the EPYC machine 18 of the kernel's 43 points are in the three functions that enable interrupts after a wake-up or a switch. In Java, the busiest instructions are the first loads of long-lived objects.
**So the roofline of this design is its number of wake-ups:** 51,000 a second on leaders, and four for each of 21,000 syncs. What remains is the price of running cold.

## Options

All images share one copy of the code, but each mapped it at a random address, and branch predictors are indexed by virtual address. That is our explanation; the machines have no hardware counters to confirm it.

The preset `jelvane` on 32 quiet EPYC cores, in bursts of 4 s at 3,000/s after a preload of 80,000. All wrote 7,600 to 8,200 entries a second. Tails are omitted, because the sampler disturbed them.

| Variant | Cores | p50, ms |
| --- | --- | --- |
| Unchanged, two federations | 12.6, 12.3, 12.1, 12.2 | 20.6 to 21.5 |
| **`setarch -R`** | **10.9, 11.3** | 18.9, 19.1 |
| That, and `glibc.malloc.hugetlb=1` | 11.3, 11.4, 11.1 | 19.5 to 20.4 |
| That, and `-Xmn96m` instead | 11.2, 11.1, 10.7 | 19.3 to 20.0 |
| Each node pinned to 1; 2; 4 cores, balanced by its measured load | 10.8; 11.8; 12.1 | 20.7 to 21.4 |
| Only nodes below 6% of a core pinned to one | 12.3 | 20.9 |
| `setarch -R`, and all; only those pinned to one | 10.5; 10.9 | 20.5; 19.7 |

**Equal addresses save 10%.** Pinning then adds at most 5%, lengthens the median, and needs the load in advance.

Randomization protects against exploits of the native libraries. So `cluster up` turns it off only for images on loopback addresses, and only where the system allows that.

## Not built

| Option | Why not |
| --- | --- |
| One random layout for all nodes | It needs a process that forks them. |
| Profile-guided compilation | The builder has no profiles, and no inliner that could use them. |
| A faster MAC | MACs and receipts are 7% of all samples at 15,000/s, and 24% of the hub's thread. SipHash itself is about 1% of all. |

## The cost of other calls

With equal addresses, in one run, releases took 11.4 cores at 3,000/s against 10.7 for setups, or 1.07 setups. Replacements took 18.5 at 2,000/s against 8.6, or 2.2 setups without the idle cost.
Each release also built the set of the domain's neighbours and copied the state's header, which was 5% of the hub's samples under replacements. Both are gone; that was not timed by itself.
