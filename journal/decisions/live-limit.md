# Changes at the limit on live reservations

## Problem

A replacement counts beside the old reservation until that is released. So a customer at its limit could not change a feed, and a failed feed stayed `impaired` beside a free link.

## Options

| Option | Verdict |
| --- | --- |
| Discount the replaced reservation | Of 64 concurrent reroutes, or the members of a group, only one would fit. A new transit domain has nothing to discount. |
| Exempt replacements | A neighbour that never releases the old ones could exhaust the heap. |
| **A reserve of an eighth, and half of it where the domain cannot verify the old reservation** | Chosen. Unverified claims cannot use up the reserve of verified ones. |

## Extra time

Extra time raises the count for good, so it was at first still refused. But a match that is on air cannot wait for room, and a revision that books one reservation and releases another was refused too,
although the count stays. Every change of a booked feed may now use a quarter of the reserve, which leaves the rest to reroutes. The origin claims that only after a refusal by a limit. A claim in every
attempt would give each extension a context, which takes it off the flat records and enlarges its receipts.

## Does the limit fit the heap?

A hub had once collapsed at 1.5 times the capacity with 1.15 million live reservations and 962 MB of 1 GiB in use, so we expected the limit of one reservation for each 384 bytes to be too high. It is not.
With distinct times and two owned links, the worst case, the heap held 183 bytes for each after a full collection, and all three runtimes served a kickoff at 95% of the limit (`docs/reference/performance.md`).
The rest of that heap was probably garbage: the image collects its old generation only when it is nearly full, and shrinks its young generation until then. [busy-leader.md](busy-leader.md#full-collections) has the change.
