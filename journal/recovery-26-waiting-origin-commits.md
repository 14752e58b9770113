# recovery-26: a waiting, rolled-back origin committed a refused request

**Found by** a model's reading of the fix of recovery-3. A model fixer reproduced it in the simulation and on nodes.

**Symptom.** A disk snapshot has an undecided attempt. Its first hop goes down with the hold, and the client gets 409. The origin is rolled back while the neighbour with that deposit is down.
The first hop returns and vouches, since it saw nothing later. The origin commits the attempt, and every domain charges for it.

**Cause.** Holds are settled before the gate opens, and rule 8 decides an inherited attempt on its votes alone.

**Fix.** Behind a closed gate, `RecoverySignalFilter` answers the votes with a trace. The origin commits only if a domain of the path has. After the first 3 s it aborts any other attempt,
and the request stays undecided until the gate opens or a recovery returns its outcome. A gate that opens within those 3 s leaves the decision to the votes, as before.

**Why the abort is safe.** A domain has one session with each neighbour, to the leader with the highest term. So the trace follows, on every hop, any `COMMIT` that an earlier leader has sent.
A restored origin relies on the same order.

**Options.** Keeping the hold until the gate opens is simpler, but keeps it for as long as an unrelated carrier is dead.

**Cost.** After a full restart beside a dead neighbour, an undecided request is negotiated again after the wait, and may then be refused. Its holds end up to 4 s later than before.
A domain on `92ab653` answers no trace, so a hold through it lasts until the gate opens.

**Tests.** `RestartEvidenceTest.waitingDomainCommitsNoAttemptThatItsLostStateHasAborted` and `waitingDomainCommitsAttemptThatItsPathHasCommitted`.
On nodes, `test_rolled_back_origin_commits_no_attempt_that_it_had_aborted` in `acceptance/test_restart_evidence.py`.
