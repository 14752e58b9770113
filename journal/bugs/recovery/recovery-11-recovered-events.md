# recovery-11: recovered events were incomplete and out of order

**Found by** a model tester with a history checker.

**Symptom.** A recovered reservation had `replaced` without `confirmed`, and was `freed` before its replacement was `allocated`.

**Cause.** A commit and its release are adopted in one record, which reported only the last phase. The old allocation must be freed first, because the replacement may need its capacity.

**Fix.** The record names the reservations whose `confirmed` is missing. `DelayedEvents` stores the `freed` of a replaced allocation, and publishes it after the replacement, or when the scans have ended.
A release receipt says whether the attempt was replaced.

**Option not taken.** Delaying every `freed` until the end would show controllers the whole lost history as allocated at once.

**Test.** `RecoveredHistoryTest.eventsReturnInTheirOrder`.
