# Wrong clocks, and the time of a release

## Problem

One NTP fault moves all clocks of a domain, so the majority clock does not help. At `92ab653`, clocks that were 6 days ahead across
one pruning let a domain accept 1 Gbps of capacity under 700 Gbps of bookings. It then showed no load and refused near bookings for
days. An origin that was 6 hours behind had ended intervals confirmed, and could have used time refunded. All changes are in `58a408f`.

## What may count as past

| Option | Verdict |
| --- | --- |
| Limit only the horizon's rate | Not enough. The capacity check used the wall clock directly, and a lowered capacity cannot be undone. |
| Log a verified time that advances by monotonic time only | Every outage is lost for good, so the lag only grows, and with it the load that is past but still blocks a lower capacity. |
| Let it catch up at a fixed extra rate | A clock that stays wrong for hours then does the same damage, later. |
| Believe a neighbour's time at once | All domains of a local cluster share one clock, and would confirm each other's error. |
| **Monotonic time; steps up to 300 s are believed; larger ones are made up at most at double speed, and only in intervals with a commit across a border** | Chosen. Such a commit passed the neighbour's skew check, so a domain that is wrong alone never outruns elapsed time. |

The leader logs the verified time every minute. With the former 10 minutes, each failover would have lost more than the tolerance.

The horizon can still be too late: in data that `92ab653` damaged, in a domain that was created with wrong clocks, or after all domains were
wrong for days. The store keeps every allocation, so a horizon within an hour of the clocks is moved back and the calendars are loaded again. The
first idea, to wait until the leader has no uncommitted record, never happens under load; the load adds those records instead. Clocks
that fall back to 1970 would load the whole history, so a move by more than 30 days needs a ledger that fits the heap.

## The time of a release

| Option | Verdict |
| --- | --- |
| Refuse an implausible `released_at` | An honest release that a partition delayed would never finish. |
| Clamp it and credit at once, as before | The upstream domain has already written what it expects, so the border disagrees. |
| Correct with a second credit | Breaks "one credit in each domain". |
| Free and credit only when `RELEASED` returns | One record, but a domain cannot sell the capacity again while a later one is down. |
| **Free on `RELEASE` at the domain's own bounded time; credit on `RELEASED`, which lists the downstream times** | Chosen. A release takes one replication round per domain instead of two in all. Setups are not affected. |

A claim outside the tolerance of 60 s is replaced by the present, not by the edge of the tolerance: otherwise every lie would still
gain a minute. The upstream domain accepts any time that its neighbour reports. Bounding that too made the border disagree whenever the
upstream clocks were the wrong ones, so `reconcile` lists later times instead.

The origin's own share still follows the origin's clocks: no other party's time is more trustworthy to it.

## A wrong guess in the tests

The first test of the horizon's return booked once a minute for 66 simulated hours, and took 428 s in the model's quadratic
capacity check. It now sets `horizonIntervalMs` to an hour.

## The late release of a replaced reservation

A domain that dates a release later than its origin did still credits the bandwidth and time that a replacement has charged since its arrival. It must have committed that replacement, or its downstream
neighbour must attest in `RELEASED` that a later domain has. If the replacement passes no later domain, nobody can attest it. The domain then accepts the claim as it accepts that of an outage, and
[`reconcile`](../../docs/carrier/reconciliation.md#findings) reports it.
