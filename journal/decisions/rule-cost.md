# The cost of rules, tariffs and configuration changes

## Problem

Three things that an operator configures ran on the state thread without a bound. At `92ab653`, in
`acceptance/test_configuration.py`, a rule that doubles a string 40 times was accepted; ten-year quotes against 24 hourly
rates failed 295 of a second customer's 617 setups; and 1,200 changes with 3,000 sites failed 57 of 1,469. The fixes are in
`6487797`.

## Rules

| Option | Verdict |
| --- | --- |
| CEL's own limits | They count iterations and check a compiled pattern. Forty doublings take 40 iterations. cel-java 0.15 has no cost estimator. |
| A meter in an evaluation listener | Not built. It cannot reject a rule when it is set, and sees a value only after its allocation. |
| A trial run when the rule is set | Not built. `mbps != 7 \|\| expensive` passes any trial. |
| A static bound for the longest path, 64 domains | Not built. It rejects any two nested macros over the path, which are cheap on real paths. |
| A static bound as a function of the path's length | Chosen. It must hold for 8 domains. The longest length for which it holds is computed once, so a request pays one comparison. |

The bound is computed on the parsed tree, before type checking, because `[].map(s, {s: s})` doubles a *type* at each step.
RE2/J compiles a pattern before CEL checks its size, so patterns are bounded from their text. A wrong guess: I first gave
message literals a cost, but `google.protobuf.Duration{seconds: 1}` does not type-check in this environment anyway.

The largest accepted rule of each family, with IDs of 64 characters on 8 domains (C1 only, best of 300 evaluations, shared
machine at load 15 to 25):

| Family | Size | Evaluation |
| --- | --- | --- |
| The manual's example | 32 rules | 0.3 ms |
| String doubling | 10 steps | 0.06 ms |
| Patterns, four families | | 0.2 to 0.6 ms |
| Time-zone lookups | 271 | 0.8 ms |
| `all` over a list | 701 elements | 2.6 ms |
| Division by zero, or overflow, absorbed by `\|\|` | 254; 519 | 4.3; 5.3 ms |
| Type errors on `dyn` values, absorbed by `\|\|` | 119 iterations | 10 ms |

Exceptions are the worst case, and are undercharged where a comparison or an addition fails. Charging for them needs types
or would reject ordinary rules, so I left it.

The first compilation in a process takes 0.5 s. Workers already compiled rules ahead, but a request that came first blocked
the state thread on the same cache entry. Now a leader answers `OVERLOADED` until its rules are compiled, and the origin retries.

## Tariffs and changes

Medians in microseconds of three alternating runs each, with 2,000 sites and 1,000 windows on one link. A change is validated,
applied to a memory store, and followed by what the next request derives.

| | `92ab653` | `6487797` | How |
| --- | --- | --- | --- |
| Ten-year price, 24 rates | 36,652; 21,513; 35,780 | 23; 21; 21 | Prefix sums over one day, and a step for each change of the zone's offset |
| Capacity change | 37,348; 56,047; 57,523 | 864; 748; 572 | Validate only the change, group windows once, keep the topology |
| Window change | 30,651; 46,376; 55,776 | 1,384; 1,520; 930 | The same |
| New site | 31,236; 38,530; 34,501 | 1,179; 1,473; 805 | The same, but the topology is rebuilt |
| Admission after all windows | 6.6; 6.7; 6.3 | 0.3; 0.3; 0.2 | Binary search in a step function |
| Admission across all windows | 99; 111; 184 | 177; 157; 94 | No gain: one peak query per overlapped window |

The parts of the gain for changes were not measured separately. A change is still linear in the configuration: 10 to 39 ms
with 90,000 sites, near the size limit. So the API now passes one change at a time to the broker, and a burst cannot occupy
the state thread. That costs throughput: the test's 1,200 changes from 50 clients took 9.1 s instead of 2.6 s (one run each).

Adding the windows to the calendars as load would make admission one query. It would change what every listing reads, or
double the calendars of such links, to save 0.1 ms on a request that spans 1,000 windows. Not built.
