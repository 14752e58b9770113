# dead-6: a restore confirmed a written-off group

**Found by** a model tester of write-offs.

**Symptom.** One member of a group with 410 was booked, and released the feed that it was to replace. Another group got 201 although a carrier had aborted its hold.

**Cause.** A recovery returns the members singly, and none looked at its siblings. Every write-off of a recovered member counted as its `COMMITTED`.

**Fix.** The write-off of a hold is marked `unconfirmed`, and ends a recovered group with 410. A recovered member ends with a written-off sibling. A recovered replacement
releases nothing until its siblings have returned or every neighbour is scanned.

**Wrong guess.** That wait first applied to the members of revisions too. They were then adopted after later changes of their feed, and `DisruptedRestoreTest` found a wrong intent.
So they do not wait. Instead the 410 of each member is part of a [deposit](../recovery/recovery-16-deposits.md), which a scan returns before its records.

**Cost.** A recovery adopts the replacements of a group later.

**Test.** `WriteOffTest.restoreBooksNoMemberOfAWrittenOffGroup` and `restoreConfirmsNoGroupWithAnAbortedHold`, and `DepositTest.writtenOffRevisionReplacesNothingAfterARestore`.
