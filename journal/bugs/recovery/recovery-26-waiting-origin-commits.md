# recovery-26: a waiting, rolled-back origin committed a refused request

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

**Second attempt: a fence.** A round that stops every domain of the path from accepting `COMMIT` was designed and not written. The fence must be durable, because a transit domain can fail over between its relay and the last domain's tombstone.
It needs every domain of the path upgraded, and it still aborts an attempt whose `COMMIT` was sent.

**No fix is possible** that ends every such hold within 10 s, and keeps the simulation's invariants and the present first phase. Take two histories with the same snapshot of an undecided attempt, all of whose votes are `HELD`.
In the first, the leader sends `COMMIT`, which is lost, and all nodes lose power before the decision is durable. In the second, the path is cut off, the request is refused, and the disks are rolled back.
With the other neighbour down, the origin's disks and every reachable domain are equal in both. An abort breaks the invariant that an attempt with a sent `COMMIT` is never aborted, a commit contradicts the 409, and waiting keeps a hold beyond 10 s.
Only removing one history helps: a durable decision before each `COMMIT`, which adds a replication round to every setup, or no refusal until the first hop has acknowledged the abort, which ends the deadline in a partition.

**Fix.** The origin commits an inherited attempt only once a quorum of its [witnesses](../../decisions/witnesses.md) has answered, one of which has any refusal. The hold then waits only in the case of this proof.

**Test.** `RestartEvidenceTest.waitingDomainCommitsNoAttemptThatItsLostStateHasAborted`.
