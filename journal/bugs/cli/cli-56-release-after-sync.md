# cli-56: `release` of one reservation misreported its effect after a sync

**Found by** a model tester of the clients.

| How it showed | Cause | Fix |
| --- | --- | --- |
| It printed the credit of an earlier replacement, which `adc90eb` did not. | The origin answers with the named ID's own document. | It prints the reservations that the feed has lost, and the change of its net cost. |
| After `--overwrite` with a later end, it cut the row's own time. | The origin lets extra time follow any later end. | It fails if the leg has exactly the row's times. |
| After a sync made the row shorter, it left some extra time booked. | The origin cuts extra time first. | It fails, and names `--overwrite`. |
| For a backup's extra time after a move, and with `--reservation` after a delay, it printed an old release. | Only the primary's extensions were checked. | Both fail. |

**Options.** The command could revise the end instead of failing, but with several extensions it cannot tell which time the name stands for.

**Test.** `SyncIT`: `printsTheCreditOfTheReplacementOfAnExtension` and `rejectsTheReleaseOfAPartWhoseTimeASyncHasReassigned`.

**Seen failing.** With `ReleaseCommand` from before the fix, the first missed the credit in the output, and all four cases of the second failed at the exit code of `release`.
