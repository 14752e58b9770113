# A reserve on each disk

## Problem

With 160 MiB for each node, two of three nodes stopped within 6 s of each other, at stores of 121 and 140 MiB. Replicas hold the same data, so they fill together, and the domain then could not even release a feed.

## Decision

Each node measures its free space on a thread of its own, and tells the other members when its level changes. The leader sheds by the best level that a connected majority has.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Whose disk | The leader's; any member's; a majority's | A majority's. The leader's alone misses two full followers. With any member's, one foreign file on one machine would stop all sales, although the domain survives that machine's loss. |
| Size | A percentage; a constant; either plus compactions | 1 GiB or a quarter of the volume, plus the rows' size and one merge of blocks. A universal compaction can rewrite all rows, so a reserve without that fails on exactly the large stores. |
| A transit domain's answer | A refusal; plain `OVERLOADED`; `OVERLOADED` that names the domain | The last. A refusal is final. Plain `OVERLOADED` retries the same route with a hold, which records a decision in every upstream domain each time. The named domain is avoided as an unreachable one is, and probed once a second, but without a deadline. The name is in the existing `refusal` field, so a transit domain of the previous release relays it. |
| Reroutes of other origins | Shed; admit | A transit domain cannot tell them from a customer's replacements, which are unbounded. Both get the first half of the reserve. |
| Deposits | Trim the window; drop batches | Drop. Deleted rows free nothing until a compaction, and the owner already replaces a witness that does not acknowledge. |

## What failed

- Requests that waited for space filled their origin's window, and the signals of releases queue behind that window. A waiting request now leaves the window, and a customer has at most 64 toward one destination, plus those that were under way.
- A waiting extension blocked the release of its feed for as long as the disk was full. A later call for the feed now ends it with `unreachable`. That is the only refusal that a full disk causes.
- The first estimate subtracted a compaction's output only while one was running. A node then reported `LOW` for 0.8 s with 21 MiB less free space than its peers, probably between a compaction's end and the deletion of its inputs.

## Measurements

Two domains of three nodes, those of one on a tmpfs of 160 MiB each, under a closed-loop preload. One run each, at a load average of about 50 on 32 cores.

| Small disks at | Shed from | A new request | Release, read, backup | After growing the volumes |
| --- | --- | --- | --- | --- |
| The origin | 279,659 setups, 97 MiB free | 429 | Succeeded | 201 within 2.5 s |
| The destination | 564,830 setups, 96 MiB free | 429 behind the pending ones | Succeeded | 201 within 2.5 s |

Neither run had an election or a refusal up to then. The volumes were then filled to the last byte, and all nodes were killed and started. One of six stopped again, and started once it had space. Both audits were clean.

## Limits

Releases are never shed, so enough of them still fill a disk: the default reserve takes about 1.5 million. A member that resyncs needs space for a second store, which the reserve does not include.
