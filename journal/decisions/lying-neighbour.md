# The seeded lying neighbour

`LyingNeighbourTest` lets the liar run a real broker, so that its altered signals still carry valid votes, receipts and proofs. It found no bug in about 1,000 seeds.

| Planted defect | Result |
| --- | --- |
| No check of the number of offers | 10 of 20 seeds failed. |
| No hold quota | The flood retained 2.3 MB, and failed. |
| `RecoveryGossip` keeps unknown origins | Not detected: it retained 140 kB, and the bound of the flood is 2 MB. |

**Limits.** It runs in the simulation, so it omits TLS and the flat frames. Capacity is judged by the brokers' own peaks. The store is not bounded: a neighbour can add refusals and deposits for ever.
