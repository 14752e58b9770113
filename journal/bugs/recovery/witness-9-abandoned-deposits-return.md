# witness-9: a recovery acted before it had heard of all deposits

Three wrong answers had this cause. Each test failed before the fix.

| Wrong answer | Cause | Test |
| --- | --- | --- |
| A second restore took back deposits that the operator had abandoned. | The witness that was never told answered first, and an import cannot be undone. | `WitnessTest.abandonedDepositDoesNotReturnFromAWitnessThatWasNeverTold` |
| A replacement that a write-off had ended released its feed's primary. | A neighbour that is no witness returned the commit before a witness returned the write-off. The import relied on the deposits preceding the records of every scan, which held only while every neighbour had them. | `DepositTest.writtenOffRevisionReplacesNothingBesideALateWitness` |
| The event `released` preceded the feed's `impaired` and `restored`. | The same. | `DepositContentTest.eventsOfAWithdrawnOutageReturnOnce` |

## Options

| Option | Verdict |
| --- | --- |
| Import once a read quorum has answered | Deposits are abandoned exactly when there is no quorum. With two of three witnesses down, the two that were never told later form one. |
| Scan nobody until every neighbour has answered | Beside one dead neighbour nothing would be recovered until `--force`, and holds that need a record would remain. |
| Store the chunks, and import them once every neighbour has answered or the operator resumes | Chosen (`StagedDeposits`). The scans, the report and the detection of a gap work as before. It costs a second write of each chunk that arrives early. |

Staging made an existing test fail, which revealed the second row. To find the rest of that kind, a temporary switch imported all deposits after all records. Of 637 tests of restores, five then failed, all in the order of events.
So replacements, and the origin's releases of impaired reservations, are now deferred until a read quorum has returned its deposits and none is staged.
Deferring all its releases made a load on nodes report old allocations after the later ones that had taken their capacity. A released replacement then overtook the release of its predecessor, and now waits for it.
The first version deferred a group's member before it had recorded the group's decision, so a held sibling was aborted. No existing test showed that; `GroupRestoreTest.completesGroupBeforeTheDepositsReturn` does.

## An abandoned gap

The abandoned range began after the last recovered chunk, so it lacked a gap before the witnesses' window. A former witness could return that in a further restore (`WitnessWindowTest.abandonedGapDoesNotReturnFromAFormerWitness`).
The gaps are now ranges too. A dropped chunk inside a range stands for the chunk before that range, or a restore from a still older backup would miss its own gap.

## A witness that is still sending

`carrier resume --abandon-deposits` did not wait at all, so it also gave up the deposits of a live witness whose scan was running. It now waits for that scan, and fails if `--wait` ends first.

## What remains

If the operator forces the further restore past every neighbour that knows of the range, the deposits return. The backup and the other neighbours are then the same as in a history without the first restore, in which they must return.
