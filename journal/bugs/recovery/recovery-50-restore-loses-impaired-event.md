# recovery-50: a restore lost the events `impaired` and `restored`

**Found by** a model tester of the core, in loads with restores and rollbacks (24 of 310 and 6 of 332 reservations).

**Symptom.** With an outage and a reroute after the backup, the event feed read `confirmed`, `impaired`, `replaced`, `confirmed`, `restored`. After the restore it read `confirmed`, `replaced`, `confirmed`.

**Cause.** Only the repeated notice of an outage caused these events again, and a released reservation gets none.

**Fix.** The events are deposited with the reservation that they followed, and published after its `confirmed`. For a booked reservation, those after the last `restored` are left to the notice.

**Wrong guess.** The first version left all events of a booked reservation to the notices. An owner forgets a withdrawn outage once the origin has answered, so its events were still lost.

**Tests.** `DepositContentTest.eventsOfAnOutageReturnInTheirOrder` and `eventsOfAWithdrawnOutageReturnOnce`.
