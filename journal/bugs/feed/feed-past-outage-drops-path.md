# A revision dropped the fixed path after an outage that had ended

**Found by** a model tester of the core, after a past minute's outage of an access link.

**Cause.** The planner gave up the path of any reservation that an outage had ever touched.

**Fix.** It does so only if a link of that path is out during the remaining time of the new reservation.

**Test.** `RevisionTermsTest.outageThatHasEndedLeavesTheFixedPath`.
