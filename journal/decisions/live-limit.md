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
With distinct times and two owned links, the worst case, the heap held 183 bytes for each after a full collection, and all three runtimes served a kickoff at 95% of the limit (`git show 20c7787c:docs/reference/performance.md`).
The rest of that heap was probably garbage: the image collects its old generation only when it is nearly full, and shrinks its young generation until then. [busy-leader.md](busy-leader.md#full-collections) has the change.

## The refusals at ten times the capacity

`bench-overload 10 30 setups medium` once had 317,000 refusals with heaps of 512 MiB, whose reasons were not kept. A second such run did not end within 560 s, and left no report. The same run with 8 GiB
booked 1.5 million feeds without a refusal. With the limit scaled down to 100,000 on `small`, every refusal named `max_live_reservations_per_customer`. So the cause is that stated limit, by inference. Such a run
hardly ends, because an origin sheds a customer after 100,000 refusals. The script now sizes the heap, and stops with the rule's name at the first such refusal.

`bench-overload 10 30 all medium` on 3 cores did not end within those 560 s either. On `small` and a busy machine it had no refusal, error or election, and a clean audit. Its goodput was 170% of the measured
capacity, so that load was only six times the real one.
