# recovery-33: a lagging neighbour keeps a gap in the deposits

**Found by** a model's reading of the deposits. A model fixer reproduced it on nodes.

**Symptom.** Neighbour b is down while c takes a deposit. The domain is restored while c is down, resumes with `--force`, and deposits something new with b. It later recovers the old deposit from c,
but b never gets it. After a second restore from the same backup, without c, that reservation is missing.

**Cause.** A transfer continues after the neighbour's highest chunk ID, and `DepositKeeper` stores no lower one.

**Open.** No fix was written, because it changes the stored rows of the deposits and there was no time to test that. A backup after each recovery avoids the loss.

| Option | Verdict |
| --- | --- |
| Send nothing new until the recovery ends | After `--force` beside a dead neighbour, nothing would be deposited. |
| Send each adopted chunk at once | A failover, or a neighbour that is down, keeps the gap. |
| The acknowledgement counts the stored chunks, and a lower count starts a second transfer from 0 | It should work. It needs a count in the header and in the neighbour's last-chunk row. |

**Test.** `known-bugs/core/lagging_neighbour_misses_deposit.py`.
