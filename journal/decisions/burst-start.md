# The start of a burst, and the image's heap

## Problem

At 33,750 setups/s, one run of 30 s had a p99 of 199 ms and another of 29 s, on one quiet machine and without a slow disk. Every collapse began within three seconds of the start, and never ended.
The first second of a kickoff was also often its worst. Unless stated, runs used the preset `jelvane` as images on 32 AMD EPYC cores.

| At 33,750/s offered | Setups/s | Cores | Followers; store and log writers | Collector, cores | Hub runs; waits, % |
| --- | --- | --- | --- | --- | --- |
| A good run | 33,541 | 23.2 | 5.1; 1.4 | 0.5 | 71; 9 |
| Two collapses | 24,646; 23,831 | 23.7; 24.3 | 5.8 to 6.0; 2.6 to 2.7 | 2.3 to 2.5 | 54 to 60; 31 to 37 |

With a backlog a setup costs 1,000 µs instead of 690, so the capacity falls below the offered rate. The collector and the retries explain part of that. So the aim is to build no backlog at the start.

## The pacing was late

The load was sampled every 250 ms, and averaged with the previous value. A burst thus ran unpaced for 250 ms, and reached the delay of a saturated machine after 750.
Now the value trails a rise by at most 15 points, and eight calls at a low load shorten the period to 31 ms on 32 cores.

| Three kickoffs in a row, one federation each | p99 of the first second, ms | p99, ms | Cores |
| --- | --- | --- | --- |
| Before | 36, 41, 24 | 29.7, 34.2, 24.8 | 12.2, 12.0, 11.5 |
| After | 29, 25, 23 | 27.7, 28.4, 23.8 | 11.6, 11.6, 11.1 |
| After, another federation | 39, 24, 26 | 26.3, 24.7, 25.7 | 10.6, 10.8, 10.9 |

It did not prevent the second collapse above.

## The collector

Its logs and source showed three faults.

- **Every node ran one unannounced full collection,** of 10 to 70 ms. `BySpaceAndTime` compares two times of which one is rounded down, so "never by time" held only after the first.
- **The young generation shrank as garbage was promoted,** which promoted more. Without a survivor space each collection promoted 2 MiB on a follower, and 14 on the hub.
- **All nodes grew at once,** to three seconds of their allocation: from 14 to 34 GiB in all.

The policy now has one survivor space, and grows eden by 5% a collection unless the pauses exceed 2% of the time. After 30 s at 33,750/s the federation takes **26 GiB instead of 34**, and after 12 s it takes 19.
That has a price: the collector took 0.86 cores in the whistle instead of 0.76, and its longest pause was 77 ms instead of 52 to 69 (one run against three). The kickoff did not change.

Both collapses were the first saturating run on their machine, and later runs held 37,000/s for 10 s. We suspect pages that the host has not backed yet. **That is not shown:** 1 GiB of new pages took only 0.18 ms for each 2 MiB,
and the next three machines lost 0.6 to 2.3 cores to their host during the first run, which collapsed each time. So five of five first runs collapsed, and none of these changes prevents that.

## What did not help

One run each. The whistle's cells are the setups' p50 and p99 in ms, against 91 to 94 and 152 to 164.

| Variant | Result |
| --- | --- |
| The pacing curve's knee at 65% instead of 55; at 62%, with shorter read intervals | Whistle 80, 142; 85, 149; both on 1.1 cores more |
| Half the least delay near saturation, so that deadlines act for longer | Whistle 86, 171 |
| A leader's cache of 1,024 rows instead of 8,192 | Whistle 96, 149. Large feeds need the rows. |
| A budget of 1.5 delays instead of 5/3 | Kickoff p50 1 ms lower, p99 26 to 28 |
| Two entries in flight | Kickoff p99 29 |
| Flushes at 24 MiB/s, synced every 64 KiB | Kickoff p99 26. Its one second of 52 ms had a sync of 33 ms; the others had 22 to 27. |
| Background threads, or those and the followers, at nice 10 | No gain; a collapse. The pacing ignores such threads, so it shortened its delays, and the runs say little about priorities. |
