# A protected feed had `unprotected` as its last event

**Found by** a model tester's random load of feed changes.

**Cause.** The removal of a failed backup made the feed `ok` without an event, so a new backup changed no health and sent none.

**Fix.** The feed stores that an `unprotected` is outstanding, and the next working backup sends `protected`.

**Test.** `FeedTest.newBackupEndsTheUnprotectedEventOfARemovedOne` fails without the fix.
