# Thousands of followers of one event feed

## Problem

Each poll had its own store read and its own encoded answer. With 5,000 followers and 3,000 bookings that is 15 million events to read and 1.3 GB to
encode. `acceptance/test_event_followers.py` runs this load. On `afa51d9`, none of the 500 followers of the first connection had caught up after 60 s, and
4,647 of their 5,263 answers were 503.

## Options

| Option | Verdict |
| --- | --- |
| Share reads inside the core's `EventFeeds` | Not built. The core cannot see whether answers have left, so thousands of different positions would each keep a page in memory. |
| Send a fixed number of bytes per second | Not built. It is too slow for fast clients, and still fills the buffers for slow ones. |
| **`EventPolls` in the node: one read and one watch for each customer, and at most 512 KiB of unsent answers** (`b765fe4`) | The next read starts only when the previous answers are out. The core is unchanged. |

## Results

Three nodes on JVMs, one run each, on a machine with a load average of 30 to 80. The Python client is part of these times.

| Bookings | Followers caught up after the last booking | Second customer's slowest setup | Elections |
| --- | --- | --- | --- |
| 3,000 single ones | 8.2 s | 0.48 s | 0 |
| 30 groups of 100 | 14.9 s, with 258 answers of 429 in 21,384 | 0.40 s | 0 |

## Wrong guesses

- **A poll that starts inside a shared page can take the rest of that page.** The released Java client takes an answer of fewer than 1,000 events for the end of
  the feed. So a second page is read whenever a poll starts inside the first.
- **The leader's pacing protects the followers too.** A forwarding node takes answers at once, however slowly its clients read. With bookings in groups a node closed
  a client's connection. A forwarding node now answers 429 while 8 MiB of one caller's answers are unread, and the failure did not recur.
