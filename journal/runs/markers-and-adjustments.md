# Markers, the admission queue and adjustments, tested from outside

A model that wrote none of the three tested 0.5.0 on real processes, with a client and a checker that share no code with the product. The nodes were JVMs on 32 shared cores at a load average of 60 to 210,
so the times are upper bounds. Each row is one run.

## Promises

| Promise | Result |
| --- | --- |
| The five [guarantees](../../docs/reference/guarantees.md), with setups, extensions, replacements, groups, revisions, releases, outages and terminations | Held, apart from the holds under continuing loss below |
| A release that waits keeps the time of its call | **Broken by a failover downstream:** [money-31](../bugs/money/money-31-waiting-release-after-failover.md), fixed |
| The customer's credit is final once it is `released` | Held |
| After a return, each domain's credit plus its adjustments equals what the customer saw, and every border agrees | Held, with 484 adjustments. Beside the previous release it does not; see below. |
| Only a domain in `presumed_domains` may credit after `released` | Held in 24 of 24 cases without the previous release |
| `carrier statement` adds the adjustments | In the first run, the two statements of each of the 8 borders had opposite balances. The others were not compared. |
| `audit` is clean after a return, and `reconcile` shows only the one-sided charge and credit of a 410 | Held |

## Mixed calls

Six domains with 20 nodes, 36 customer threads and 3 operators. The checker has about 114 checks. In a write-off, a carrier is killed, paused or cut off, and one or more of its neighbours write it off.
A leader is killed or paused within 100 ms of each write-off, and two more within a second of the return.

| Faults | Previous release | Calls | Faults injected | Result |
| --- | --- | --- | --- | --- |
| Leaders killed, paused and isolated, borders cut; 3% of signals lost | | 21,174 | 13 | No violation |
| The same without loss, and with paused domains | One transit domain | 29,606 | 13 | No violation |
| Write-offs and returns | | 18,762 | 5 | 67 adjustments; all ledgers agree |
| The same with a window of 4, and 2% of signals lost | | 24,806 | 7 | 417 adjustments; all ledgers agree |
| Write-offs and returns | One transit domain | 24,805 | 4 | 5 reservations differ in amount on its borders, and `audit` exits with 1 |

The checker's other reports in the runs with write-offs were examined by sample, and the manual allows each of those: a domain beyond the dead carrier frees a reservation before its replacement arrives,
answers a termination with 404 or lists an outage without it, or credits without an outage that was declared on the other side. Listings failed at the nodes that were killed.

## Stranded holds

80 clients booked groups of 1 to 64 along a chain of five domains. One fault hit a transit domain, and another domain's leader was killed during it. The time runs from the end of the fault until no earlier hold is left.

| Signals | Release | Most holds in a domain | Faults | Time in s |
| --- | --- | --- | --- | --- |
| None dropped | 0.5.0 | 669 | 10 | At most 1.2 |
| 10% dropped on every hop, also afterwards | 0.5.0 | 1,343 | 7 | 11.3 to 35.4 |
| The same | Previous | 1,494 | The first 3 | 20.6, 13.3 and 8.6, against 25.3, 13.1 and 11.3 |

With that loss the slowest call of those three faults took 39 to 68 s, and 14 to 37 s on the previous release. A round trip survives with 43%, and the limit on repetitions grows only above 50%, which is the likely cause.
A session is a TCP connection, so only the fault injection loses signals at such a rate. Every audit was clean.

## Corrections of the manual

- It said that a difference stays on the border *before* a carrier of the previous release. If that carrier writes its neighbour off, one also stays on the border after it.
- `reconcile` printed `altered credit` with two equal amounts, and nothing said that the billing times differ.
- The third promise did not say that continuing loss adds to its 10 s.

## Not run

A restore or rollback during an adjustment, the limit of 16 adjustments, a wait of over 10 minutes, and waiting releases beside the previous release, which takes its own time after 60 s.
