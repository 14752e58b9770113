# dead-17: stalled commits stopped a healthy carrier's notices

**Found by** a model tester of the core.

**Symptom.** Ten commits waited for a dead carrier, and the carrier before it declared an outage of their link. Its terminations of other feeds then stayed at 202.
An outage that it declared during the origin's restart never arrived, so that feed read `ok` on a failed link.

**Cause.** The origin answers no notice about a request without an outcome. The sender's outbox took the missing answers for a silent path, kept eight of those notices as
its probes, and evicted every later one. The twin is the termination of a reservation whose replacement is stalled.

**Options.** Filing notices under the whole path still loses those about confirmed feeds that cross the dead carrier, which need their reroute most.
Repeating interrupted sweeps on a timer would read every allocation again while a carrier is dead.

**Fix.** The origin answers such a notice with `deferred`. The notice is still repeated, but is no evidence of silence.

**Cost.** One more signal for each repetition, and deferred notices stay in memory. An origin on an earlier release sends no such answer, so the bug remains toward it.

**Test.** `DeferredNoticeTest`. All four cases fail if the sender ignores `deferred`.
