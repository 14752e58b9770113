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
- **A new row** may be one that has moved away from the silent origin. See below.
- **A carrier without a site in any directory** is skipped with a warning. It could have a first site that nobody has imported, and feeds within its own domain. A statement still exits 2, since past reservations may be anywhere.

A schedule's name is never guessed: if the silent origin may know it, new rows wait.

## A row that has moved away

At first only the results file showed such a row. A second desk lacks that file, so it booked the row again, and both feeds were charged until the next sync.

| Option | Verdict |
| --- | --- |
| Hold back every new row without a results file | It stops each first `book` while any of 34 origins is down. |
| Store the schedule's origins in each feed's labels | Every added row would relabel all feeds, and a schedule that is wholly at the silent origin leaves no trace. |
| List the live allocations of the silent origin at the other carriers | A rerouted feed is there as `reroute-N`, which names no row. |
| **Ask the other carriers for the row's IDs** | Chosen. The destination's carrier has a site, so the command already has its token, and its ledger keeps the first ID after any reroute. |

`POST /v1/transit-lookups` answers only for the caller's own customer name, and only whether an ID occurs. It reads four bytes for each charge of the domain on a worker thread, as a termination does,
and `book` calls it only while an origin is down. If a carrier cannot answer, as one of the previous release cannot, all new rows wait, as they did in that release.

A row is still booked again if its feed reached no carrier that answers, its destination has changed too, and no results file lists it. No method avoids that: every carrier that answers and every local file
then have the same state as for a row that is new, and a new row must not wait for an unrelated carrier. An ID that the origin refuses leaves no trace elsewhere either, so the command asks for a fixed number of them, `ID` to `ID:r8`.
The lookup omits what format version 3 or earlier has committed.

`test_moved_row_without_results_waits_for_its_old_origin` has the cases.
