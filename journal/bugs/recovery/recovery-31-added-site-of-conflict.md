# recovery-31: the site of a conflict was sold just after its addition

**Found by** a model tester of the operator's tools.

**Symptom.** After `carrier resume --force`, the operator repeats the `add-site` that a conflict needs. A request in the next 100 ms gets that capacity, and the confirmed record no longer fits.

**Cause.** `DeferredRecords` blocked only the links that the domain had, and saw a new one in its next pass.

**Fix.** It blocks both links of a record by their IDs, so the block applies from the entry that adds one. The report lists only the domain's own.

**Test.** `RestartEvidenceTest.siteOfConflictIsBlockedFromItsAddition`.
