# recovery-5: a feed was rebuilt with a wrong start or from its backup

**Found by** a model tester of restores.

**Symptom.** After a restore, the next revision released or shrank the match.

**Cause.** The recovery derived the intent from each reservation as it returned, and they return in any order. A backup that came first started the feed.

**Fix.** The settings of a feed are part of the [deposit](recovery-16-deposits.md), and a reservation that a deposit names changes them no further. Without a deposit, a first reservation that returns late replaces the values that were derived from its backup.

**Option not taken.** Sealing the intent into every receipt misses the changes that buy nothing, and a large feed does not fit a receipt.

**Test.** `DepositTest.feedKeepsItsStartAlthoughItsRerouteReturnsLast`, `feedKeepsItsValuesAlthoughItsBackupReturnsFirst` and `RestoreDifferentialTest`. Only the last fails if deposits are disabled.
