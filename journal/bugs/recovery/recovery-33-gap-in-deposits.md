# recovery-33: a lagging neighbour keeps a gap in the deposits

**Found by** a model's reading of the deposits. A model fixer reproduced it on nodes.

**Symptom.** Neighbour b is down while c takes a deposit. The domain is restored while c is down, resumes with `--force`, and deposits something new with b. It later recovers the old deposit from c,
but b never gets it. After a second restore from the same backup, without c, that reservation is missing.

**Cause.** A transfer continues after the neighbour's highest chunk ID, and `DepositKeeper` stores no lower one.

| Option | Verdict |
| --- | --- |
| Send nothing new until the recovery ends | After `--force` beside a dead neighbour, nothing would be deposited. |
| Send each adopted chunk at once, or deposit it again under a new ID | A second restore before the first recovery has ended adopts the chunks in order, and does not see the gap. |
| Count the chunks on both sides | Existing stores have no count, and a follower on an earlier release would derive none. |
| Ask for the last chunk of each leadership | Chosen. It needs no stored state, and also repairs existing gaps. |

**Fix.** `DepositBackfill` runs in each session of a domain that has ever lost data, and after each adopted chunk. The chunks of a leadership have consecutive IDs and are stored in order, so one question per range finds every gap.

**Cost.** One background round trip for each leadership that has deposited. No answer waits for it. A neighbour on `af8462bf` keeps its gap until it is upgraded.

**Test.** `DepositTest.laggingNeighbourGetsTheRecoveredDeposits`.
