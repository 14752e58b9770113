# money-26: an outage could not be withdrawn at the size limit

**Found by** a model tester's reading of the code. A unit test reproduced it.

**Symptom.** Within a few bytes of the configuration's limit, the withdrawal of an outage was rejected. A `PUT` with other values had stored the new outage by then.

**Cause.** A withdrawal adds its time to the stored outage. The two changes of a `PUT` could also fall into two log entries.

**Options.** Exempting withdrawals from the limit would store a configuration that `validate` rejects.

**Fix.** A change that grows the configuration must leave 8 bytes for each outage in force. Both changes of a `PUT` are in one entry.

**Test.** `ConfigValidatorTest.withdrawalOfAnAcceptedOutageFitsTheSizeLimit`. `OutageChangeTest.changeOfAnOutageIsOneLogEntry` has the single entry, which the simulation also checks in every run.
