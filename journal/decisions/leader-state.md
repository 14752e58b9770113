# The leader's uncommitted state, and what stays in memory

## Problem

Admission must see holds that are appended but not committed, or two requests in one batch overbook. Yet a deposed leader must end
up with exactly the committed state, and the heap must stay flat with millions of past requests.

## Options

None of these was measured; the choice follows from what each must do on the critical path.

| Option | For | Against |
| --- | --- | --- |
| Committed state plus an overlay of uncommitted holds | Nothing to revert | Each peak query must combine two calendars, which is not O(log n), and each record is handled twice |
| Apply at once, reload from the store when deposed | Least code | The reload is O(active reservations) on the state thread, just when the group needs this node's vote |
| **Apply at once, with undo actions per entry** | One `applyRecord` for leader and follower; a rollback is O(uncommitted) | Every change must register its inverse |

Store writes of an uncommitted entry wait in that entry, and are readable through a small map. A follower passes a transaction that
writes through and ignores undo actions.

## Allocations are not in memory

A calendar needs only the summed load. An allocation is read again only by a release or a listing, so it is a row in the store,
keyed by end time. A restart rebuilds the calendars by scanning the rows that end after the horizon.

## The calendar

A link has two AVL trees of load changes, for committed and for committed plus held load. Each node keeps its subtree's sum and
greatest prefix sum. Equal bookings add to one node, so they all count; OSCARS keeps them in a set and counts them once, which is
exactly kickoff's input. A hold updates only the second tree and a commit only the first, so two trees cost no more updates than one
with two counters, and the usual admission reads only one. A treap keyed by a hash of the time was rejected, because a customer
chooses the times.

A release frees the whole interval, not only the future part. The past cannot be overbooked, and a client that rebooks with the
same `start` a moment later expects it to fit.
