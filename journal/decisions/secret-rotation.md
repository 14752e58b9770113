# Rotating the secret behind offers and receipts

**Problem.** Every backup contains the secret from which the keys of votes, receipts, deposits and positions are derived, and nothing replaced it. A script found the same
128 bits in the backups before and after the rotations of the token, the certificates and the CA. A neighbour with a leaked backup could invent debts and suspend the domain for good.

The options below were compared by reasoning about failures. Only the chosen ones were built.

## Where an earlier state gets the new secret

| Option | Verdict |
| --- | --- |
| Derive it from the old one, or deposit it under the old one | The holder of the backup gets it the same way. |
| Seal it to the nodes' keys | A rollback would need no operator. But certificates are renewed, and a restore may be on new machines. |
| Seal it to the CA's key | Replacing the CA deletes that key, so each replacement would have to seal it again. |
| **A file in the carrier's directory**, written before the call | Chosen. A restore already needs that directory. A rollback past a rotation has lost a configuration change, and so already needs the operator. |

An earlier state can verify nothing that the new secret has signed, so it would take every neighbour's evidence for noise and serve. Each position therefore lists the IDs of the secrets,
with a MAC under every one of them. Witnesses are not enough: before a rotation any neighbour's commits reveal a rollback, so after one every neighbour stores a position. That costs it one entry for each session.

## When the new secret starts

Switching when the record is appended fails, because a transit domain forwards `COMMIT` with its receipt before its entry is durable: a failover would lose the secret of that receipt.
Switching when it is durable fails too, because records that follow the rotation in the log would have receipts under the old secret, which a later backup must reject.
So one entry adds the secret and a second one activates it.

## Which secret signs a vote

| Option | Verdict |
| --- | --- |
| The active one, and verify with any | The MACs and commit receipts of upstream domains cover the vote. A neighbour's scan computes it again, and their receipts would no longer open. |
| By the attempt's arrival time | It needs no state, but the origin chooses that time, and so the leaked key. |
| **By the seq of the hold** | Chosen. A plain hold stores nothing more. An imported hold has a new seq, so it stores the ID. |

## What an old secret still proves

Accepting every secret would make the rotation useless, and accepting only the active one would lose the records between a backup and the rotation. A state that has the activation
has everything that preceded it, so an old secret proves only the commit of a known attempt. A recovery also accepts the secret of the state that it starts from.
The first design missed that a recovery drops the origin's own holds, whose receipts complete a partly committed group. The oldest of those holds now counts too.

While a secret is missing, the origin at first kept a group's hold only if it could not open its receipt. One of 800 random seeds showed that the hold's receipt can precede the rotation
and a sibling's commit follow it, which left the group partial. It now keeps every group's hold.

## Cost and tests

A domain that has never rotated sends and stores the same bytes as before. A vote or receipt makes a few volatile reads and comparisons more, which was not measured.
`SecretRotationTest` shows each forgery succeed without a rotation and fail after one. `RandomRollbackTest` rotates the secrets of all domains among failovers, restores and rollbacks.
