# Commands beside an origin that is down

## Problem

A request ID is unique only at its origin, so the commands asked every origin and failed unless all answered. With one unrelated carrier down, `extend ID` failed after 32 s, and `book --sync` changed nothing.
With a transit carrier down, `extend --label` bought the time and exited 2 (intent-7). `reserve` also trusted the first directory that answered, and so rejected a site that its origin knew (intent-5).

## Options

| Option | Verdict |
| --- | --- |
| Keep failing, but sooner | Safe, but one of 34 origins stops every script at the final whistle. |
| Remember each ID's origin in a local file | A second desk lacks the file, and it cannot prove that no other origin has the ID. |
| Work at each origin independently | No delay at all, but a sync compares rows across origins, and every command would need the logic. |
| **Probe once, and omit the silent origins** | Chosen. One method of `FederationClient` serves all commands. It costs one read at each origin, and 4 s if one is down. |

The 4 s count from the last answer of another origin, so a slow start of all connections omits none. They cover the client's failover from a paused leader, which takes 2.3 s.

## What it gives up

- **A plain ID** stands for the booked feed at an origin that answers. If the silent origin has that ID too, the command acts where it would have reported an ambiguity. No command that works while all
  origins are up picks another feed. Keeping the refusal for `release` alone was considered, and would have left feeds charged because of an unrelated carrier.
- **A new row** may be one that has moved away from the silent origin. The results file shows that, and keeps showing it through further runs. Without that file the row is booked twice until the next sync, as after an interrupted move.
  Holding back every new row would stop each first `book`.
- **A carrier without a site in any directory** is skipped with a warning. It could have a first site that nobody has imported, and feeds within its own domain. A statement still exits 2, since past reservations may be anywhere.

A schedule's name is never guessed: if the silent origin may know it, new rows wait.
