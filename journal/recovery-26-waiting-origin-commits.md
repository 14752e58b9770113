# recovery-26: a waiting, rolled-back origin committed a refused request (open)

**Found by** a model's reading of the fix of recovery-3. A model fixer reproduced it in the simulation and on nodes.

**Symptom.** A disk snapshot has an undecided attempt. Its first hop goes down with the hold, and the client gets 409. The origin is rolled back while the neighbour with that deposit is down.
The first hop returns and vouches, since it saw nothing later. The origin commits the attempt, and every domain charges for it.

**Cause.** Holds are settled before the gate opens, and rule 8 decides an inherited attempt on its votes alone.

**Attempt, undone.** Behind a closed gate, `RecoverySignalFilter` answered the votes with a trace. The origin committed only if a domain of the path had, and aborted any other attempt after 3 s.
The argument was that a trace follows, on every hop, any `COMMIT` that an earlier leader has sent. It fixed the symptom, also on nodes.

But it also aborts after an ordinary restart with intact disks, when the earlier leader has sent a `COMMIT` that was lost. Seeds 2270 and 5015 of
`abstractBackendFinishesAroundADeadCarrier` failed the invariant that such an attempt is never aborted. Safety would then rest on the order of sessions alone, and the simulation and the models
assume that a signal can be late. That invariant was kept, and the fix undone.

**Options left.** Keeping the hold until the gate opens is safe. It breaks the third promise after every power failure beside a dead carrier, which is likelier than this bug's three faults.
Aborting only after a round that has fenced the whole path against `COMMIT` needs a new signal.

**Test.** `RestartEvidenceTest.expectedFailureWaitingDomainCommitsAttemptThatItsLostStateHasAborted`. The commit that added this file has a test on nodes.
