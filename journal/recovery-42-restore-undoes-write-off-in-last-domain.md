# recovery-42: a restore of the last domain undoes its write-off (open)

**Found by** a model tester of the operator's tools. It is the rest of [recovery-35](recovery-35-restore-undoes-write-off.md), and no regression.

**Symptom.** On the path a, b, carrier b writes a off, which frees and credits the reservation. After a restore of b the allocation is back and the credit is gone. When a returns, the customer is charged in full.

**Cause.** The release of a last domain reaches no neighbour, so it has no receipt. Only an origin deposits such a release.

**Options.** The domain could deposit the released attempt record, by a new log record so that earlier entries replay unchanged. `DepositAdopter` adopts attempt records only within one domain. It would have to apply this one before or after the commit returns from a,
and restore the termination that tells a. That was not tried, for lack of time.

**Workaround.** Take a backup after a write-off.

**Test.** `known-bugs/core/restore_undoes_write_off_in_last_domain.py`.
