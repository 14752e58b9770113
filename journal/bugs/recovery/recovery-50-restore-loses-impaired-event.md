# recovery-50: a restore loses the `impaired` and `restored` events of a rerouted reservation (open)

**Found by** a model tester of the core, in loads with restores and rollbacks (24 of 310 and 6 of 332 reservations).

**How it shows.** With an outage and a reroute after the backup, the event feed reads `confirmed`, `impaired`, `replaced`, `confirmed`, `restored`.
After the restore it reads `confirmed`, `replaced`, `confirmed`. The reservation's `disruptions` still has the outage.
A reader that had not reached those events never gets them. D7 promises the event, and no document lists this loss.

**Cause,** as read in the code. `RecordApplier` reports a recovered reservation by its phase, and adds only a missing `confirmed`. A reservation that returns as released
already has the outage, and nothing reports that.

**Attempt.** No fix was tried beyond that reading. It needs a list of unreported disruptions in the record, as `unreported_request_ids` is for `confirmed`, and a `restored` in its
right order after the reroute's `confirmed`. That changes the log's format and the events of every recovery, and there was no time to test it.

**Test.** `known-bugs/core/restore_loses_impaired_event.py`.
