# operator-7: a command reported 404 for its own removal

**Found by** a model tester of the operators' tools. After a failover, `remove-site` failed with "has no site" although it had removed it.

**Cause.** The client repeats an operator's `DELETE` after a 503, and passed the repetition's 404 on as a rejection.

**Options.** Reporting success would hide a mistyped ID, for example in `token revoke`.

**Fix.** A 404 that follows an attempt of unknown outcome is an `OutcomeUnknownException`, which says that the element does not exist now.

**Cost.** None.

**Test.** `ClientTest.repeatedRemovalThatGets404HasAnUnknownOutcome`.
