# Rollback detection without a timeout

Commits `2fc595c` and `84a80e8`. They replace the wait described in recovery-from-neighbours.md.

## Problem

At `afa51d9` only the neighbour on whose border a commit was lost could reveal a rollback, and a new leader gave it at most 2 s. With that neighbour down, the
domain refused a confirmed request's retry and sold its link again. A rollback over refusals or a revocation was never noticed. The first 17 cases of `DataLossTest`
and all 5 of `acceptance/test_data_loss.py` fail on `afa51d9`.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| What does a neighbour keep? | A signed term and record count | Not built. A rollback repeats terms, and a domain that serves on catches up with the count. That is why we had rejected a counter before. |
| | The count and an epoch, which is the leadership's start time. The state keeps the counts at the start of its last 64 epochs. | Built. A position is compared with the point where the history leaves its epoch, so later records do not help. |
| When is it sent? | With every entry | Not built: it would wake every neighbour for every entry. |
| | On a configuration change, after a quiet second, and otherwise once a second | Built. Its CPU cost was not measured by itself. The last second is not covered, so the latest commits of each border stay. They are written only at checkpoints. |
| Who waits? | Every new leader, for every neighbour | A dead neighbour would block every failover. |
| | A leader that has not followed a serving leader since its process started, for one neighbour | Built. It needs no clock. A failover with all neighbours down no longer costs 300 ms. |
| How does a conflict block a link? | A check in admission | Not built: every setup would pay for it. |
| | A window without capacity in the calendar, as for an outage | Built. The refusal therefore names "an outage or maintenance". |

## What the random simulation found

| Wrong guess | Seeds | Change |
| --- | --- | --- |
| A neighbour that is recovering must never count. A restarted leaf then waited for its only neighbour, which waited for the leaf's holds. | 3 of 1,500 | The wait ends when every neighbour has answered. |
| The first evidence is enough. A neighbour with a position that was a second old answered just before the one with the lost commit, and a queued release ran in between. | 1 of 1,500 | The leader also waits for the sessions that are already open. A session that opens a moment later can still lose that race. |
| A retry may show `releasing` at once. After an undetected rollback the client had already seen `released`. | 1 of 1,500 | A retry waits for an inherited release, as a read does. |

## Undecided requests

A restored origin negotiated the undecided requests of its backup again, although the lost state may have answered 409. Deleting them would let a retry be confirmed, so
they are refused. Reroutes have no client and are still resumed, as are the remaining members of a group that is known to be decided.

## Holds of a lost group

A held member may be aborted only if no sibling is committed, and any neighbour might have that sibling. Waiting for all of them broke the third promise whenever one was down.

| Option | Verdict |
| --- | --- |
| Abort once every member is seen to be held | Unsound: the hold may be an earlier attempt whose `ABORT` was lost. |
| Wait for each neighbour through which a member could be routed | Sound, but in a mesh that is nearly every neighbour. |
| Hold a member again when a sibling moves to a new first hop | Sound, but a further round for most protected pairs. |
| The hold's receipt names the first hops so far, and those of the members' cheapest routes | Built. A group can stay partial if the origin loses its data between two `COMMIT`s, and the committed member took a later route whose neighbour is down. No client was told that such a group is confirmed, and its retry completes it. |

At first the holds also waited for the scans of the connected neighbours, and stayed for 15.5 s during a scan of 53,000 records under load. The origin now asks each neighbour for a
commit with the group's term and arrival time, which the attempt index answers. The scan still decides if the neighbour runs `afa51d9`, or has 20,000 later commits of that term.

## Lost evidence

`charge-drift` failed once in CI at `0a63132`: the audit's listing at a transit domain had no final answer for 30 s, and its last attempt ended with "no answer in time".
The scenario restarts every node and then loses 2% of all signals. Evidence was sent once per session, so a leader that lost it kept its gate closed until that session ended.
Traffic took other routes, and only the audit noticed. Each attempt waited 5 s for its 503, and the client's deadline cut the last one off, which hid the reason.
The simulation never lost evidence. The logs of the CI run were gone, and four more runs passed. A restart of `small` with `signalLossPercent=50`, followed by `audit`,
gave the same message, and passed after the fix. One restart with 30% did not show it.

| Guess | Result |
| --- | --- |
| The listing waits for an uncertain commit | Wrong. The domain has no sites, and that wait ends after 5 s with an answer. |
| A stream stalls between the nodes and the JDK's client | Not seen in 2,357 listings by new clients at a load average of up to 125. The slowest took 2.6 s. |

| Option | Verdict |
| --- | --- |
| Exempt evidence from the injected loss | Rejected: a congested session dropped it too. |
| Ask every neighbour until its evidence has arrived | A peer that sends none is asked forever. That took `FlowControlTest` with 35 origins below its goodput. |
| A closed gate keeps one request in the outbox | Built. A serving domain sends nothing more. |

Signed positions and the news of a recovery are not repeated within a session either. A congested session therefore now keeps all border messages. At its buffer limit it ends, and the next one repeats them.

## Later tests on `afa51d9`

These tests were written with or after their fixes, so we ported them to `afa51d9`. All fail there.

| Test | Result on `afa51d9` |
| --- | --- |
| `ReceiptSealerTest.concurrentThreadsComputeTheStoredMac` | 155,128 of 200,000 MACs are wrong on four processors. One thread computes the right one. |
| `RocksStoreTest.failedQueryStopsTheStore` | The exception has not reached the state thread after two minutes. |
| `GroupRestoreTest.resolvesHoldsBeforeScansEnd` | Holds remain after 10 s in both cases. |
| `ReplicaDirectoryTest.changeOfAttributesIsNoEvidence` | The node starts as `recovering` after each of `cp -al`, `tar` and `chmod`. |
| `AuditTest.warnsOfOldHoldThatIsResolvedWithinTheTimeout` | The report does not name the hold. It has no field for it, so the port searches its text. |
| `packaging/alerts_test.yml` | No alert fires for the restored domain. |
