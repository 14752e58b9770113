# A leader with a throttled uplink

## Problem

Each part of a long message restarts the followers' timeout, so a leader limited to 5 Mbit/s kept leading, with a median setup of 1.3 to 1.7 s.
[replica-11](../bugs/replica/replica-11-throttled-leader.md) lists four designs and their objections: a slow follower, a link that is slow for all, and a distant leader must cause no election.

## Decision

A follower whose entries arrive slowly requests padding from another follower. That one transfer tests both its own downlink and a successor's uplink.

| Objection to a probe | Answer |
| --- | --- |
| It delays fetches on a shared slow link | Each part is what the leader sends in 120 ms, and the first late part ends the comparison. |
| A small probe passes a shaper that allows bursts | The five parts are what the leader sends in 600 ms, and must arrive in 200 ms. |
| Slow start makes a distant leader look throttled | A message is slow only if it takes eight round trips. |

The leader hands over only if no majority is left without such a report, and waits for its successor for as long as entries arrive there, up to 10 s.

## What failed

- The first version used TCP's smoothed round-trip time, and passed in the simulation. Behind `tc htb` that time rose to 150 to 390 ms from queueing alone, so almost no message was slow. It now uses the minimum of a minute.
- The follower that reports first often lags by megabytes, so the successor is the named follower with the longest log.

## Result

Three nodes on a machine with a load of 70 to 95, eight clients with groups of 256, and a second customer, for 25 s:

| | Takeover | Second customer's median | Maximum |
| --- | --- | --- | --- |
| The first version, two runs | None | 1.29 s; 1.29 s | 4.3 s; 3.6 s |
| The final one, three runs | After 12.4, 15.1 and 18.2 s | 0.09; 0.07; 0.15 s | 2.9; 4.3; 2.8 s |
| **Its fourth run** | **None** | 1.75 s | 3.0 s |

Messages of a node that stalls are ignored, and in an earlier run the cold nodes counted as stalling for their first 6 s. That probably explains the late and the missed takeovers; no idle machine was tried.
A domain with two running nodes has no third party, and one whose followers are more than about 40 ms apart fails every comparison. Both need a transfer by the operator.
