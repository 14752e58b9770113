# Witnesses

## The problem

Every neighbour stored every deposit and position forever, and a restart waited for all of them. Model testers found these effects on nodes:

- About 500,000 changed feeds filled every neighbour's quota for good. A restore then turned a 409 into a 201.
- One refusal at a hub with 167 neighbours caused 180 log entries.
- Beside one dead neighbour, a crash of two of three nodes suspended the domain in 9 of 30 runs, and holds outlasted 10 s.
- With one batch in flight, local calls stalled for 30 s when the only neighbour returned 80 ms away. They got 503 while its disk hung.

## Options

| Option | Verdict |
| --- | --- |
| Ship the whole log to two neighbours | It makes a restore exact, but a prototype cost the kickoff 10% more cores and 13% more entries. It needs the same witnesses, so it can still follow. |
| Keep all neighbours, and trim them | It ends the full quota, but neither the entries nor the wait. |
| Up to three witnesses with intersecting quorums | Chosen. The refusal at the hub costs 8 or 9 entries in the simulation (`WitnessTest`). |

With two witnesses, the answer could wait for both and the restart for one. Then a dead witness could never be dropped safely, since that needs a write quorum of the old set.

On nodes, with other work at a load average of about 50 on 32 vCPUs, one run each:

| Case | Before | After |
| --- | --- | --- |
| Slowest local booking while the only neighbour catches up with 80,000 reservations, 80 ms away | 30 s | 1.8 s |
| Slowest call while that neighbour's disk hangs | 503 | 2.1 s |
| Suspended after a crash of two of three nodes, beside a dead neighbour | 9 of 30 | 0 of 8 |

## What the model changed

The first design said that a change replaces one witness and is deposited with a quorum of the old set. Working that out for `model/witness.pml` gave three further rules, and the model has a counterexample without each.

| Mutation | Counterexample | Rule |
| --- | --- | --- |
| `WITHOUT_DEPOSIT_CATCH_UP` | A quorum of the new set can lack a deposit that was answered under the old one. | The second step waits until the next set has all earlier deposits. |
| `WITHOUT_JOINT_READ` | The old set knows that a change has begun, but not that it has ended. | A reader that sees the first step needs a quorum of both sets. |
| `WITHOUT_INTACT_WITNESSES` | A restored witness has forgotten what it acknowledged, and completes a read quorum with one that never had it. | It does not count until it has caught up. |

With both sets in the quorum, one change can replace any number of witnesses, which an operator's choice needs. A wrong guess: the next set's copy of the position seemed necessary too, but the model holds without it.
The code keeps it, because one barrier serves both sets. The complete search has 4.0 million states. Without the bound that shortens the log after a witness's failure it had 10.9 million, and held too.

The model has no answer without a quorum. A domain whose old set has no quorum must still change it, or it would stay unprotected for good. It tells the former witnesses when they connect again.

## What failed

- **Waiting 2 s for a witness without a session,** so that its failover causes no unprotected answer. It delayed a failover beside dead neighbours by those 2 s, and protects only against a loss of all disks within the same seconds. Only the return of an absent neighbour still waits so.
- **Not resuming undecided requests until the witnesses had answered.** Seed 199 of `abstractBackendKeepsFeedInvariants` terminated a reservation whose replacement had no operation. The origin now resumes them, and only ignores the vote.
- **Aborting the unknown holds of any group that is on record as undecided.** Seed 62 of `keepsPromisesWithRevisionsAndStoppedNeighbours` then charged a part of a group. That run was not traced, but a rollback to the middle of a group would do so. An inherited hold now leaves a tombstone instead, which answers the later inquiry.
- **Delaying every refusal after a forced resume while any neighbour is pending.** A restarted neighbour waits for the forced domain in turn, and so stays pending. Its depth shows that it only reflects the domain's own gap.
- **Committing a group before its deposit is stored.** In seed 60 of `keepsPromisesWhileWitnessesChange` a batch was lost, and the restore returned only the member that crosses a border. A group with a member within the origin now waits for the witnesses before its `COMMIT`.
- **One timer of exactly 3 s for an absence.** On nodes the end of the session can be stamped a millisecond after that timer is set, and the absence was then never logged. `acceptance/test_witnesses.py` failed once so; the cause is inferred from the code. The review now repeats until it has logged every absence.
- **Keeping the abandoned deposits only in the domain's own state.** A model reviewer restored the same backup again, and they returned. The positions now carry their range. A witness that was never told can still return them first; delaying every import until a quorum has answered would leave nothing to resume with beside a dead witness. [Staging](../bugs/recovery/witness-9-abandoned-deposits-return.md) solved both.

## Limits

**An answer without a quorum.** See `bugs/recovery/recovery-7-local-reservations.md`. The return of an absent neighbour has the same limit. Let its only witness be down. In one history the domain then crashes. In the other the neighbour
returns, commits and leaves, and the disks are rolled back. The witness and the disks are equal in both, so the restart must wait in the first, or the border must stay closed in the second, or the commit is missed until that neighbour returns. The last needs a rollback and two dead carriers, so it was chosen.

**An inherited attempt beside a dead witness.** `bugs/recovery/recovery-26-waiting-origin-commits.md` proves that its hold must wait, or a refusal may be contradicted. It now waits, but only if the origin has fewer than three witnesses, or two of them are down,
and one died less than 3 s before all its nodes stopped, or since.

## Chunks and gaps

Up to 8 batches of deposits are in flight to each witness. A witness reports the signed ID of the last chunk that it has dropped, and a recovery has a gap exactly if it lacks such a chunk. A new witness starts after the chunks that all others have dropped.
A recovery can return a deposit after a later one was sent, so a domain that has lost data also sends its witnesses the chunks that they lack below their last one.
