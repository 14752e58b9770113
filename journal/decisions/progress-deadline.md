# A deadline that counts from the last progress

## Problem

`chaos last-capacity` failed on a saturated machine with cold JVMs: the first round took 7.4 s, 211 of 400 racers were refused with `timeout`,
and one of them would have fitted. With the 18 nodes and the generator pinned to two cores, beside 2 to 20 busy loops, `f4813b8` failed 15 of 15 runs,
with 265 to 690 `timeout` refusals where it reached the end.

The simulation had charged nothing for CPU. It now can: each domain handles one signal at a time. That showed a cliff, not a slope. The race on the
ring took 0.8 s at 0.5 ms a signal. At 2 ms, 1,984 of 2,000 racers that fitted were refused.

There were two causes, which 403b474 and ac35752 address:

- **The deadline counted from the start**, whatever the path answered.
- **Probes multiplied.** A probe was repeated after 300 ms, because only `HELD` fed the resend interval. Each answer, also to a repetition, then started a new probe.

## Steps

`RING` in `ContentionTest`'s model, five seeds. Cells are `timeout` refusals of 2,000, and the median time of the last answer, for backoff / priority.
Each row adds to the one above.

| Change | 2 ms a signal, 12 ms a round | 5 ms, 100 ms | 10 ms, 100 ms |
| --- | --- | --- | --- |
| `f4813b8` | 1,984 / 1,799; 8.0 / 9.5 s | Holds left after 10 s | Not run |
| Deadline from the last progress; one open probe; probe interval of age / 16 | 0 / 0; 3.7 / 3.3 s | 96 / 966; 18 / 20 s | 1,996 / 1,993 |
| A window for probes; resend interval up to 4 s | 0 / 0; 2.6 / 2.5 s | 0 / 46; 7.3 / 12.9 s | 1,750 / 1,993 |
| That window starts at 4; no `ABORT` for a `HOLD` that never left the origin | 0 / 0; 1.6 / 1.8 s | 0 / 0; 4.3 / 6.6 s | 0 / 258; 10 / 16 s |
| A holder relays no `INQUIRE`; refusals open the probe window | 0 / 0; 1.6 / 2.0 s | 0 / 0; 3.7 / 4.8 s | 0 / 168; 9 / 16 s |

These rows were measured while a bug made every hold count as not stalled, so their refusals are all for silence. On real processes, after that fix, the pinned
runs passed 10 of 10, with first rounds of 9 to 58 s. Five of them still had `timeout` refusals (19 to 81), and three of those `unreachable` ones; none would have fitted.
An earlier build failed 1 of 10, in a first round of 41 s with an election and a session that was down for more than 8 s.

`leader-pause`, `rolling-restart`, `clock-ahead` and `deposed-leader` then ran once each with the `medium` preset on three cores at 300 calls/s. Their p99 was 11 to 42 s,
and nothing was refused. `deposed-leader` failed because its holds were listed for 10,012 ms. `leader-kill` refused nothing either, but failed because that machine served
no more than the offered rate, so its backlog never drained.

## Cost

A fast race, 20 seeds, 12 ms a round. Median of the last answer in ms, before (contention.md) and after:

| Shape | Backoff, 0.5 ms a hop | Priority | Backoff, 10 ms a hop | Priority |
| --- | --- | --- | --- | --- |
| `RING` | 105, 121 | 144, 144 | 486, 440 | 455, 454 |
| `ROUTED_RING` | 98, 126 | 134, 136 | 593, 580 | 455, 543 |
| `ONE_LINK` | 101, 89 | 57, 48 | 241, 368 | 198, 186 |

A probe window that starts at 1 was better on slow nodes, but took 555 ms on the ring at 10 ms a hop, and 713 ms on the routed ring.

## What went wrong

- **One rule, "4 s without progress"**, refused a request behind stalled holds only after 8 s: 4 s until they count as stalled, and 4 s more. In 45 of 16,000 random seeds
  something was still open 10 s after the faults. A stall now refuses at once a request that is 4 s old, unless round trips are slow.
- **Groups waited for their own holds.** A group that exceeded a neighbour's hold quota kept its holds until the deadline, and had done so before. It is now refused at once, with `hold_quota`.
  Giving way on every full quota then livelocked, because the group's own aborted hold filled it. The quota now follows the order that links do.
- **The wait of a queued `HOLD` counted as a round trip**, and extended the deadline of a healthy origin by 0.4 s.

## Left

Where all 400 racers cross one domain that takes 5 ms a signal, the first `HOLD`s alone are more than 8 s of work, and a third to two thirds time out.
The setups' window starts at 512 so that a race starts at once. A smaller start would cure this, and delay every burst.
