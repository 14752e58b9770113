# The time of a release that cannot be recorded yet

## Problem

A release is recorded at once, and so keeps its time while its signal waits. But behind an undecided change of its feed it is not yet known which reservation to release.
On a slow path that change can take minutes. The call got 503 every 5 s, and the refund counted from the repetition that succeeded. A release that the limit on unanswered calls shed lost its time too.

## Options

| Option | Verdict |
| --- | --- |
| Refuse the change | Not built. Load would then cause a refusal. |
| Carry the release out after its call has timed out | Not built. Behind a dead carrier it could end a feed days after a 503, when the customer has long decided otherwise. |
| Log the call | Not built. It would add only failovers, at the price of a row that every recovery must handle. |
| **The leader remembers the time of a call that timed out, for 30 s** | A repetition inherits and renews it. Nothing happens without one. |

The time is no earlier than the arrival of the reservation that it releases, and at most 10 minutes old, which the other domains accept.
The pages of a large feed's release now have that one time too.

A node sheds a call before it reaches the broker, which remembers nothing of a shed one. A caller's releases may instead take seven eighths of the free calls, where its setups get three quarters.

## Left

- A release that buys a remainder is a group, whose arrival time also orders its holds. It still dates from the end of the other change.
- A caller with more than about 14,000 unanswered releases at one node has the others shed.
