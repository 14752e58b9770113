# A cheaper entry

## Problem

A kickoff needs about 5.5 cores plus 0.8 for each 1,000 entries/s, and a p99 of 20 ms needs 7,000 to 9,000 entries/s. So an entry had to fall from 0.8 ms of CPU across its domain to under 0.6.

## The library's polls

Each message of a follower ran the client's `poll` twice, and each acknowledgement once on the leader, where it also built a response that was discarded.
`RaftEngine` now passes both to the library's `LeaderState` and `FollowerState`, whose methods are public. The library still computes the high watermark, appends the leader's entries, holds
every election, and answers every fetch that does not continue the current term.

- The client times a request from its creation, and after 1 s would fetch from a random member. So a response to a request older than 100 ms goes through the client. That also covers heartbeats and lazy followers.
- The client keeps each batch until it sees the commit, which it no longer does. Its expiration service now returns a completed future, so it keeps none.
