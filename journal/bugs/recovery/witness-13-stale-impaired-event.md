# witness-13: a second restore published `impaired` for an outage that was over

**Found by** a mixed load on nodes with three losses of one origin. A healthy feed's last event was `impaired`.

**Cause.** A recovery keeps the deposited event of a lasting outage unpublished, because the link's owner repeats its notice. The row stayed, and a later recovery published it with that reservation's release.

**Fix.** A recovery ignores such events if their deposit precedes its backup. **Test.** `DepositContentTest.laterRecoveryDoesNotRepeatTheEventOfAnEndedOutage`.

**A second cause.** If the origin lost its data between a reroute's commit and its confirmation, the deposits had `impaired` and no `restored`, and the rebuilt feed had no reported outage to end.
The recovery now marks the outage as reported, so the confirmation publishes `restored` (`rerouteThatARecoveryConfirmsRestoresItsFeed`).
