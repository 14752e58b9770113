# cli-23: a sync ignores pending requests

**Found by** a model tester of the clients.

**How it showed.** A row ended as `unknown` and was deleted. The next sync exited with 0, and the row was then booked.

**Cause.** A pending request is in no feed.

**Fix.** Before it reads the feeds, a sync waits up to 8 s for the pending requests of schedules. If one of its own remains, it applies the rest,
names it and exits with 2.

**Cost.** Each sync makes every origin scan the customer's reservations once more.

**Test.** `PendingRequestsIT`.
