# witness-14: a feed lacked `restored` after its origin's restore

**Found by** a mixed load on nodes. A feed had ended while impaired, and was extended after the restore. Its last outage event stayed `impaired`.

**Cause.** A recovery publishes the deposited `impaired` of a released reservation again, but marked the outage as reported only if a replacement had released it. No owner repeats a notice
for a released reservation. So the same happened to a feed that was terminated while impaired, and repaired after the restore.

**Fix.** Whenever a recovery publishes `impaired` last, and no later `restored` of that feed waits in the deposits, it marks the outage as reported and makes the feed due for the next pass.

**Tests.** `DepositContentTest.extensionRestoresAFeedThatHadEndedImpaired` and `repairRestoresAFeedThatWasTerminatedWhileImpaired`. Six of their eight cases failed without the fix.
